# A reset did not say where the sensor belongs

**Found by** a model testing the alarms.

**How it showed.** A hanger with an unknown home was mended and reset, and snapped 7 rounds later. No event followed. Another gauge was moved to the deck and reset. Its next alarm never cleared.

**Cause.** A move into the nearest crowd still passed for a possible repair. And the value from before the first alarm stayed on record, renewed in every round.

**Fix and cost.** A reset forgets the earlier values, and any growth counts from the value that was declared right. No cost is known.

**Test.** `test_a_hanger_that_snaps_just_after_a_reset_is_raised_again` and `test_after_a_reset_the_old_place_is_home_no_more`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
