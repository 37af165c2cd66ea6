# A copy silenced a lone station with a failed disk

**Found by.** A model testing the cluster.

**How it showed.** One station was dead, and the other's disk hung. With an off-site copy running, no round was judged and no damage paged.

**Cause.** A station conducts as a last resort only if it hears no other with a log. A copy's beats counted, though a copy conducts nothing.

**Fix.** A beat counts only if its sender is a station by its own cluster file.

**Cost.** None.

**Test.** `test_a_station_that_hears_only_a_copy_is_alone`.

**Attempts that failed.** None.
