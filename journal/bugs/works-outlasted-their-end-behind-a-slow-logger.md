# Works outlasted their `end` behind a slow logger

**Found by** a model testing the alarms.

**How it showed.** A logger's clock was an hour slow. After any earlier action, works that were to end in 8 s lasted an hour longer, and hid an absence.

**Cause.** The round after an action moves new works back only by as much as the lag has grown. The lag that was already known came off their start, but not off a stated `end`.

**Fix.** Works that begin at once get no more time than is left of them by the true time. Only the end moves, and only back, so nothing is newly excused. A backlog that has been caught up moves nothing.

**Cost.** A known lag may be [a backlog](backlog-moves-shelves-and-works.md). If the action before also met one, as between a logger's uploads, works with an `end` now end early by its length, as those with `seconds` did. A planned absence can then page.
Works with a stated `start` in the past excuse nothing if they are shorter than the lag.

**Test.** `test_works_end_at_their_stated_time_though_the_records_clock_is_slow`.

**Open until [the stations' clock](../site-clock.md) replaced this.** Works whose `start` is yet to come keep their dates, so behind a slow logger they begin and end late. Moving them too would let one day's backlog cancel next week's works, so that was not done.
