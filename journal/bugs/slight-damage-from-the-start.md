# `tune` takes slight damage that was there from the start for healthy

**Found by.** A model reviewing the journal.

**How it showed.** A gauge that always lay one microstrain beyond an even spread of 10 got a threshold above it.

**Cause.** The same readings could come from a sound channel with a wider edge.

**Fix.** Open. `--sound-from` and `--sound-to` supply the missing fact, and `tune` says so whenever they are absent. Only a period that is
known to be sound can settle it.

**Cost.** None.

**Test.** `test_slight_damage_that_was_there_from_the_start_is_flagged_without_a_sound_period`, as a known issue.

**Attempts that failed.** None was made.
