# A copy of an earlier log stopped a new one

**Found by** a model testing the operator's tools, on real processes.

**How it showed.** The stations were emptied and `init` was run again, while the copy ran on. An empty station saw two logs and chose neither, so nothing was saved.

**The cause.** A copy's log counted like a station's in that choice.

**The fix.** It counts only if no station shows a log. An empty station that hears only the copy for its first 3 s still takes the old log, and then says that it was initialised apart.

**Test.** `test_a_copy_of_an_earlier_log_does_not_stop_an_empty_station_from_taking_the_new_one`.
