# A backlog left a fast logger's round a record that was not its nearest

**Found by** the feed's trials, with slices of 600 bytes. It was never released.

**How it showed.** Over a tenth of the seeds lost the record of a round's very time, and saved a later one as its reading. Another seed repeated a verdict after a new spool had read a file again.

**Cause.** Rounds are judged [between the slices of a backlog](../feed-backlogs.md), and an overload ends any wait. So a round could be judged while a nearer record was unread, both where a tail began and where a slice ended.
A forgotten round that was read again kept whichever record came first.

**Fix.** `feed/backlogs.py` keeps how far each sensor's backlog has been read. Until that reaches a round's time, the round takes only a record of that very time.
Any other is withheld, and gives peaks if it passes a limit, once its round is saved. Before that, the log would take them for the round, as they cover more. A forgotten reading that comes out of turn gives way to a nearer one until the log has been asked.
Held lines that are read again in steps count as such a backlog too.

The new tests also showed spare records that were judged as a set-back clock's. A tail now counts no earlier tail as lying before it, and a lone spare is compared with the rounds on both sides.

**Cost.** A logger that writes off the rounds' times is `awaited` while its own backlog is unread, so its outliers come with a late verdict.

**What lost.** Leaving a tail's first round to the backlog was not built. An overload in that round would have waited for the whole backlog, and a slice's end would still have been wrong.

**Test.** `test_an_overload_in_a_tail_is_saved_at_once_and_costs_no_round_its_nearest_record` and `test_a_round_in_which_a_slice_ends_takes_its_nearest_record_though_an_overload_ends_its_wait`.
Half of the seeds of `benchmarks.feed_trials` now draw small slices, and so do the tellings with `small_bounds`.
