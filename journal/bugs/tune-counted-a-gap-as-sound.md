# `tune` counted a gap as part of the sound period

**Found by.** A model testing the commands as a user.

**How it showed.** Two of 101 sound rounds had readings. `tune` called that 16.8 hours, and suggested a threshold of 0.5 for noise of 2.

**Cause.** The hours, the least length of the period and the delays to try all went by the rounds' numbers.

**Fix.** All go by the rounds with readings. The delays go by the channel that has the fewest.

**Test.** `test_a_gap_is_no_part_of_the_sound_period`.
