# `tune` wrote a site that was refused

**Found by.** A model testing the commands as a user.

**How it showed.** A channel had two sensors, and a revision added a third. `tune` gave it k = 1, which `check` refuses for a pair.

**Cause.** It counted the sensors of all revisions together.

**Fix.** k must suit the channel under each revision for which the written file holds. If none does, no threshold is suggested.

**Test.** `test_no_threshold_is_suggested_for_a_channel_that_is_ever_a_pair`.
