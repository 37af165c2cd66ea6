# A dead gauge delayed every round after a restart

**Found by** a model testing the alarms.

**How it showed.** One gauge read NaN, and `late_seconds` was 40. After the feed's restart, each round and page came 40 s late. A revision did the same, as did a gauge that was dead from the start.

**Cause.** An empty cell is awaited once, as it may be another logger's column. When each gauge last had a reading was kept only in memory, and one without that was awaited in every round.

**Fix.** The spool keeps it, and a gauge that is first heard without a reading counts as having failed then.

**Cost.** Eight bytes for each sensor are written with each step.

**Test.** `test_a_dead_gauge_is_awaited_only_once_through_restarts_and_revisions`.
