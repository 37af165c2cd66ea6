# A pair with a slow disk paged nobody

**Found by** a model testing under load.

**How it showed.** One station was down, and another's syncs took 2.5 s. Alarms were saved, but Alertmanager got none, and the status showed no trouble. If each round's events were saved only after the next round, the webhook got nothing either.

**Cause.** Before it sent, a station waited 2 s to learn that it was up to date, and 2 s for all events to be saved. It then began again, and never got further.

**Fix.** The pager now waits for the events that were found when it asked. For Alertmanager it waits 15 s to learn that it is up to date. Failing that, it sends what it has not sent, and resolves nothing.

**Cost.** A station that was paused may send an alert again that has been acknowledged, until it has caught up.

**Test.** `test_an_alarm_is_paged_however_slowly_the_pair_says_how_much_is_saved` and `test_alarms_are_paged_though_each_round_s_events_are_saved_only_after_the_next`.
