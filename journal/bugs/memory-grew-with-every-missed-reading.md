# A station's memory grew with every missed reading

**Found by** a model testing under load.

**How it showed.** With 4% of 6,000 readings missed, a station grew by 4 KB a round, which is over 10 GB in three years. It may also be a cause of the slow growth that [an earlier run](../ten-thousand-gateways.md) left untraced.

**Cause.** The index is in memory, so that [no disk can change an answer](alarms-temporary-file-unchecked.md). It had a row for each run of absence or listing, and for each sensor with a value in each 256 rounds.

**Fix.** Every 100,000 such rows move to a *sheaf*, a file in `derived.histories/` that is written once. The index keeps its checksum, and each read checks what it reads. A sheaf that is lost or damaged makes the station file the histories again, while alarms go on. If the disk takes none, the rows stay in memory. Under the same load, a station now had 138, 139 and 140 MB at rounds 4,000, 12,000 and 24,000, and 139, 141 and 142 MB in another run.

**Cost.** About 2 bytes of disk for each row, 20 ms of CPU to write a sheaf, and 0.15 ms for each sheaf that a sensor's history reaches back into.

**Test.** `tests/alarms/test_segments.py`.

**Attempts that failed.** SQLite's temporary database would bound all the tables with one argument, but it was given up before, as it checks nothing. Leaving the bodies of events and alarms out, to be read from the log, took 800 events from 256 bytes each only to 164. The rest is the columns and indexes by which they are found.

**What stays open.** Events and closed alarms are still kept in memory, at about 270 bytes for each event on one sensor. So 100 such events a day take 30 MB in three years. Paging reads those tables, so they cannot wait for a disk or be filed again at leisure, and sheaves do not fit them. Checked volumes of closed alarms were designed, and not built. An action on an old id would make every station read its disk on the thread that pages, and a lost volume would stop the alarms for a rebuild. Actions and works would still stay in memory. `test_alarms_that_have_ended_do_not_make_a_stations_index_grow` is expected to fail.

A station that is polled has not been shown to be flat. `benchmarks.station_memory`, with sheaves of 5,000 rows, gave 158, 160 and 166 MiB at rounds 2,500, 5,000 and 10,000, and was stopped soon after. Its cache of 8,192 times was still filling for most of that run.
