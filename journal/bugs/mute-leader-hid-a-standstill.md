# A leader without a route to Alertmanager hid that rounds had stopped

**Found by** a model testing under load.

**How it showed.** All gateways died, and the leader's route to Alertmanager was cut. No alert came, though the other two stations reached it.

**Cause.** Only the leader tells of a standstill, as another station may merely be cut off from the gateways. A failing webhook costs it the lead, but a failing Alertmanager did not.

**Fix.** A station without rounds that reaches no Alertmanager is unfit to lead. While rounds come it stays fit, since any station sends alarms. Otherwise an Alertmanager that is down for all would hide a slow disk from the election.

**Cost.** The alert waits for the change of leader.

**Test.** `test_a_leader_that_cannot_tell_that_rounds_have_stopped_gives_way`.
