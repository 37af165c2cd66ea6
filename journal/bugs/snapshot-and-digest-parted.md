# A power cut could part the alarms' snapshot from its digest

**Found by** a model reading the code.

**How it showed.** Neither file was synced, and each had its own rename. Stations that start together take snapshots together, so
one power cut could cost all three a rebuild.

**Cause.** The digest file held only the new digest, and came second.

**Fix.** It keeps the earlier digests too, and is synced and renamed first. That costs four syncs an hour.

**Test.** `test_a_snapshot_that_is_cut_short_costs_no_rebuild`. A true power cut was not tried.
