# After a restore, an absent fed gauge paged in every round

**Found by.** A model testing the operator's tools.

**How it showed.** Its alarm rose 29 times in 25 s, until the mesh had saved a round.

**Cause.** Whether an alarm had risen since the loss was inferred from its round, which is the mesh's.

**Fix.** The panel records which alarms have risen since.

**Cost.** None.

**Test.** `test_an_absent_fed_gauge_rises_once_after_a_restore`.

**Attempts that failed.** None.
