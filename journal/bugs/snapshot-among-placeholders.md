# A snapshot that ended among placeholders never caught up

**Found by** a model testing the stations.

**How it showed.** After `--accept-loss`, a station was put back on a plain copy of its folder that ended within the rounds given up. It stayed at 503,
and said that the others had saved other rounds.

**Cause.** Only a disk that knew of its loss, as a backup does, took a peer's placeholders for its last records.

**Fix and cost.** Any station that is catching up does. It keeps its own part of the run in the table `damaged`, as a backup does.
It also does if that part is damaged, as a second tester found that it did not: the record before the run then shows that the logs agree.

**Test.** `test_a_backup_that_ends_among_placeholders_catches_up`, with `snapshot`.

**Attempts that failed.** None.
