# A leader that could not page, and could not give way, hid a standstill

**Found by** a model reading the code, and one testing under load.

**How it showed.** Rounds stopped while the leader had no route to Alertmanager or the webhook. Nobody was told if it alone had gateways, or if a webhook that was down had made every station unfit.

**Cause.** Only the leader tells of a standstill, and [the first fix](mute-leader-hid-a-standstill.md) relied on a change of leader.

**Fix.** Such a leader saves a note with the cause. Its id has the term and the last round, so the next round or leader ends it. Each station that reads it calls for help as the leader would.

**Cost.** One note for each such standstill. Both other stations call, up to a minute later than the leader would have.

**Test.** `test_another_station_tells_of_a_standstill_for_a_leader_that_cannot_and_keeps_the_lead`.
