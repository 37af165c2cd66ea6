# A change amid a file was not read

**Found by** a model testing the feed.

**How it showed.** An export replaced a day's table, with readings in place of fillers of the same length. They were never judged.

**Cause.** A cursor knew its file by the first kilobyte and the last.

**Fix.** A cursor also keeps the CRC of all that it has read. `feed/checksums.py` sums each changed file again, and a file that differs is read from its top. Summing only after a change of inode would miss an export that rewrites in place.

**Cost.** While files grow, the feed reads up to 4 MB a second of them again. A cursor of 0.5.0 takes its first sum on trust.

**Test.** `test_a_change_between_a_file_s_ends_is_read`.
