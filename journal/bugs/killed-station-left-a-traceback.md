# A station that was killed during a preview left a traceback

**Found by.** A model testing the operator's tools.

**How it showed.** The process that reads a revision's files printed one into the station's log.

**Cause.** Its pipes to the station had closed.

**Fix.** It ends quietly, whether it was reading its job or writing its answer.

**Test.** `test_a_check_whose_station_is_killed_ends_without_a_word`.
