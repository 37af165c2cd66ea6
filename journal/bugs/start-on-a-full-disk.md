# A station that started on a full disk handed nothing over

**Found by.** A model reading the project's records.

**How it showed.** If it alone held the last rounds, the others waited for it. It judged no rounds, and with `TMPDIR`
full too it exited.

**Cause.** SQLite needs to write an index file before anyone can share a store, so only the state was read, once.

**Fix.** The connection that needs no such file stays open, and all readers share it. The station then acts like any
whose disk is full. Scratch files stay in memory up to 16 MiB. A station wants a larger copy of the readings only to
count and date the rounds. Without room it does that from the file itself, which it reads up to four times if it has times.
So a revision of `[readings]` now dates rounds rightly on a full disk too.

That connection at first locked the file, so `backup`, `verify` and `export` refused. It now takes no lock, and the
commands read in the same way if they have no room for the index file. That also mends them on a stopped station's full disk.

**Tests.** `test_a_station_that_starts_on_a_full_disk_hands_over_the_rounds_that_it_alone_holds`,
`test_a_store_on_a_full_disk_can_be_checked`, and `tests/launch/test_no_scratch.py`.
