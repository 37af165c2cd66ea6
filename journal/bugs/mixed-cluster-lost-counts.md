# During a rolling upgrade, alarms came late or never

**Found by** a model testing the operator's tools.

**How it showed.** With one station upgraded and two on 0.4.0, seven of ten dead gauges raised no alarm.

**Cause.** The two releases often find different events. A station of 0.4.0 that is overruled begins every count anew, and saves that as a checkpoint, from which this release then went on. An absence whose rise was overruled also counted from nothing.

**Fix.** This release marks its own checkpoints. It passes over one of 0.4.0 that came before it was due, unless that is a conversion's. An overruled absence that lasts rises in the next round.
A model testing that fix found that absences still failed to clear, and so hid a second failure. An overruled station now keeps its counts of good rounds, and repeats a clearing that the saved events lack.

**Cost.** A start may judge more rounds again, up to the usual 2,880. The index is rebuilt once.

**What stays open.** If 0.4.0 is first to save a round's events, the rise comes in a later round. In two of five runs, some gauges' alarms were one or two rounds late, and none was lost. `test_an_absence_rises_in_its_own_round_though_the_last_release_saves_that_round_s_events` is expected to fail.

**Test.** `test_a_station_of_the_last_release_that_keeps_being_overruled_delays_no_alarm`, `test_an_absence_whose_end_the_saved_events_lack_hides_no_second_one` and `test_an_absence_that_the_saved_events_lack_rises_in_the_next_round`.
