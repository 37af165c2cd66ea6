# A shelf took or freed alarms without an event

**Found by** a model testing the alarms.

**How it showed.** A shelf that was ended on a sensor's earlier alarm left the active one's last event as `shelved`, and the
report believed that. Taking and running out had the same gap.

**Cause.** A shelf holds all of a sensor's alarms, but only the named one, or the latest, got an event.

**Fix.** Each alarm that changes gets one. Actions and rounds of earlier versions keep their events.

**Test.** `test_each_alarm_that_a_shelf_takes_or_frees_has_an_event`, `test_actions_of_the_last_release_keep_their_events`.
