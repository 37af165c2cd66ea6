# A feed whose disk hung paged nobody

**Found by** a model testing faults under load.

**How it showed.** No round was made for three minutes, and every status was sound.

**Cause.** Another thread went on repeating the feed's last report.

**Fix.** After 20 s in one step, that report tells of a standstill.

**Cost.** A sound step that lasts for over 35 s pages too.

**Test.** `test_the_beats_of_a_feed_that_hangs_tell_of_a_standstill`.
