# A copy of an earlier log stopped a new one

**Found by** a model testing the operator's tools, on real processes.

**How it showed.** The stations were emptied and `init` was run again, while the copy ran on. An empty station saw two logs and chose neither, so nothing was saved.

**The cause.** A copy's log counted like a station's in that choice.

**The fix.** It counts only once every other station has shown that it has none. At first it counted if no station had shown one within 3 s. A station that started before
the one with the new log then took the old log, and nothing was saved until both were emptied.

That was only half of it, as the simulated operator showed in 2 of 2,154 seeds. A copy from an earlier restore has the same log, but another lineage. An empty station chose the log by a station's beat,
and then took the lineage from whichever beat came next. It now takes both at once.

**An option that lost.** Such a station could drop the copy's log when a station shows another. But it would delete records by itself, and the copy might be gone by then.

**Cost.** Empty stations take nothing from a copy while a listed station is away. They could save nothing then in any case, as `replace-station` needs that station too.

**Test.** `test_a_copy_of_an_earlier_log_does_not_stop_an_empty_station_from_taking_the_new_one`, and `test_a_station_that_starts_before_the_new_log_s_first_does_not_keep_an_old_copy_s_log`.
The lineage has `test_an_empty_station_takes_a_station_s_past_and_not_that_of_a_copy_from_an_earlier_restore`.
