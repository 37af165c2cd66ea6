# Three more ways in which a lone station paged late or never

**Found by** models testing under load and reading the alarms' code. They were leads, which the tests below then showed.

| how it showed | cause | fix |
|---|---|---|
| With 695 heavy pending verdicts, nothing was paged in 110 s | The whole queue was judged before its first alarm was told | It is judged for a second at a time, and a renumbering waits until it has been through |
| A pair that broke again before it had saved anything kept every page back | Each moment of `saving` began the 15 s anew | Only a saved verdict or an empty queue does |
| A station that had been down did not page a sensor that was reset meanwhile, and failed again | By its old log that sensor still had its alarm | After missing `off_rounds` or more, it takes no unshelved alarm of its log for still active |

**Cost.** In the last case it cannot tell a second failure from one that has lasted, as a slack hanger reads the same both times. So a station that starts alone
after such a gap pages each sensor that is still an outlier or beyond a limit, once. Those ids are `merged` when a pair is back. Going by a changed value was considered, and would
have been silent for just that hanger.

**Test.** `test_the_first_alarm_of_a_long_queue_does_not_wait_for_its_end`, `test_a_pair_that_keeps_breaking_before_it_saves_holds_up_no_page` and
`test_a_station_that_has_missed_enough_rounds_for_a_reset_pages_an_alarmed_sensor`.
