# A station confirmed rounds into files that were no longer in its folder

**Found by.** A model testing the operator's tools, and one testing the stations.

**How it showed.** With its folder swapped for a backup, or its `log.sqlite-wal` deleted, a station stayed in the pair.
142 rounds were confirmed, and its folder held none.

**Cause.** The writer keeps its open files, and readers go by the path. Only a missing main file was noticed, and saving
went on even then.

**Fix.** Around every write, and at every step, the store compares its three files' inodes and sizes with how it left
them. On a change it is opened again, and says that it lost data if it holds less than it confirmed. A deleted
write-ahead log is checkpointed first, and stays open until that works. This costs three `stat` calls a step, and such a
station now leaves the pair even while the third is away. Taking every change of the file's time for a swap was
rejected, as a `touch` would stop the saving; that only has the beginning of both chains checked.

**Test.** `tests/log/test_displaced_store.py`.
