# One flipped bit passed `verify`, and stopped a replaced station for good

**Found by** a model testing the operator's tools.

**How it showed.** A bit rotted in the key `disks` of the table `meta`. `verify` called the store sound, and the station refused to start, as if it were on the
disk from before its replacement.

**Cause.** Older stores lack some rows, so a row that was not found got its default.

**Fix and cost.** A row counts as absent only if the table's other small rows have sound digests, which cover their keys. That is a few short hashes for each such read.

**Test.** `test_a_row_whose_key_is_damaged_does_not_pass_for_an_absent_one`.
