# `import-toa5` counted a marker twice in overlapping files

**Found by** a model reading the commands.

**How it showed.** Its summary gave three records of ±7999 where there were two. The readings were right.

**Cause.** It counted lines, before repeats were merged.

**Fix.** It counts a sensor's distinct times.

**Cost.** None.

**Test.** `test_a_marker_in_two_overlapping_downloads_is_counted_once`.

**Attempts that failed.** None.
