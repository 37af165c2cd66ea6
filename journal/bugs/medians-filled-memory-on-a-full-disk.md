# Medians filled a station's memory while its disk was full

**Found by.** A model reading the code.

**How it showed.** A station that could not write `archive.sqlite` kept every further median in memory, at 33 bytes each. Had it also lost that file, three years of 6,000 sensors would have taken 1.3 GB.

**Cause.** The store read on in the log, whether or not it could file.

**Fix.** It stops at 1.5 million rows. The rest are in the log, and it goes on from there once the disk takes them.

**Cost.** Until then that station answers 503 for the archive, with the cause, and leaves the checks for drift to the others.

**Test.** `test_medians_that_a_full_disk_refuses_wait_in_the_log_and_none_is_lost`.
