# A sensor that was added again could not be pinned

**Found by** the promise check.

**How it showed.** For two rounds after the revision was saved, a pin got 422, because the sensor was retired.

**Cause.** The index judged a pin by the last round's roster.

**Fix and cost.** The station that takes the request judges it by the latest revision, as it does works. Pins of 0.2.0 keep their outcome.

**Test.** `test_a_sensor_that_is_added_again_can_be_pinned_at_once` in `tests/web/test_listings.py`.

**Attempts that failed.** None.
