# A revised time zone dated the rounds before it

**Found by** a model testing revisions.

**How it showed.** `revisions/30/` changed `time_zone`. In `run`, rounds 0 to 29 were an hour off, and in `up` the last three of them were.

**Cause.** Every round was dated by the latest saved revision, which need not be in force yet.

**Fix and cost.** A round is dated by its own revision, but by none before the one that `up` saved at its start. That costs nothing. Saved times stay as they are.

**Test.** `test_a_revised_time_zone_dates_no_round_before_its_own`.

**Attempts that failed.** None.
