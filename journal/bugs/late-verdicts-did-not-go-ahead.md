# Late verdicts' alarms did not go ahead

**Found by** a model testing alarms and paging.

**How it showed.** A logger delivered a strike late, to a station without a pair. Nothing was paged until a pair was back.

**Cause.** The forecast of a lone station read only the pending verdicts that would be rounds. That of a rebuild read only saved rounds. And what had been
told was remembered by alarm and round, so a second rise after one round would have been passed over.

**Fix.** The queue also lists its late verdicts, each with its place among the rounds. Both forecasts take them in that order, so that a new forecast
gives the same ids. A rise is known by all that it says. It cost one more list in the queue.

**Test.** `test_late_verdicts_that_wait_at_a_survivor_page_each_rise`, `test_a_crack_is_paged_while_the_index_is_rebuilt_and_no_old_alarm_is`
and `test_a_lone_station_lists_the_verdicts_that_will_be_late_in_their_places`. No attempt failed.
