# The report stretched a blind part to one dead sensor far away

**Found by.** A model testing the report.

**How it showed.** 40 sensors at x 5 to 171 were off, and one at x 1,435 was dead. The report said that 37 sensors at x 9 to 1,435 were
blind.

**Cause.** The part was all missing sensors of each channel that had lost too many, wherever they stood, and its place was one box.

**Fix.** Missing sensors are first parted into stretches along the structure. A stretch that is blind by itself is a part, with all its
channels, and up to three stretches are placed singly.

**Cost.** None.

**Test.** `test_a_blind_part_does_not_reach_to_a_lone_dead_sensor`.

**Attempts that failed.** None.
