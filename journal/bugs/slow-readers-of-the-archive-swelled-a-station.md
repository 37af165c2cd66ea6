# Slow readers of the archive took gigabytes at their station

**Found by.** A model testing the limits.

**How it showed.** Thirty slow readers of an answer of 42 MB took a station of 6,000 sensors from 394 MB to 3.9 GB.

**Cause.** Each held a part of 1.2 million rows, and its copies, but was reckoned at 4 MiB of the clients' allowance.

**Fix.** A part has 96,000 rows, and is held once. A larger site's part has 16 blocks, and its reader is reckoned at that size. The same readers now add 187 MB.

**Cost.** A month of all sensors takes 1.5 CPU-seconds in place of 0.5, and `archive.sqlite` is 11% larger. [The design](../stations-at-their-limits.md) says why.

**Tests.** `test_a_part_of_the_archive_is_no_larger_than_its_reader_is_reckoned` and `test_a_reader_of_a_larger_site_is_reckoned_at_what_it_holds`.
