# A mended hanger keeps its alarm if it was first listed in an outage

**Found by** the promise check's `upkeep`, when damage happened to begin as the hosts restarted.

**How it shows.** A hanger's sound value was saved in round 40. It was first listed in round 49, with 275 of 600 sensors unreached, and mended in round 55.
The repair raised its alarm again, which then stood and asked for a reset. The rules of decisions of version 4 do the same on that log.

**Cause.** A value that is over eight rounds old counts only once it has been moved as its crowd has. No crowd can be followed into a round that lacks so many, and home is sought only in that round.

**Test.** `test_a_mended_hanger_that_was_first_listed_in_an_outage_clears_by_its_saved_value` is expected to fail for the older value.

**Attempts that failed.** None was made. Home could be sought again in the first whole round.

**Closed** by [the latch](../latched-alarms.md). No rule guesses a sensor's home any more: an unlisted alarm stays active, shows its values, and awaits a reset.
