# A running station served rounds and revisions that its log no longer held

**Found by.** A model reading the code; a model fixing recovery repeated it.

**How it showed.** After a station's store was replaced under it and a loss was accepted, it kept the old rounds, times
and revisions in memory.

**Cause.** Every cache counts on a log that only grows.

**Fix.** When the store is opened again and holds something else, all parts of the station start afresh within its
process. Until then their readers are refused. Its connections drop for a moment.

**Test.** `test_a_running_station_serves_nothing_that_it_remembers_from_a_log_that_was_given_up`.
