# The planned mesh followed no revisions, and refused long rounds

**Found by** a model reading the project's records, and models testing verdicts and stations.

**How it showed.** A site with `revisions/`, or with rounds of over 45 s, was refused. So the one mesh that works where links follow
distance could not be the default there.

**Cause.** Neither had been built.

**Fix.** Stamps, the screening and the letters' form are those of the grown mesh. A sensor's cell in the downlink follows from the revisions
alone, so any gateway can write to it. A long round hands the time down once or twice, for about 3% of raw each. Without that, and with the worst
clocks, rounds of 60 to 120 s lost 6 to 57% of the readings.

Revisions brought out five faults that needed none:

| fault | fix |
|---|---|
| A receipt named no schedule, so an old one passed for the new. 79 of 600 sensors never got their routes | It bears the schedule's tag: one byte more |
| A gateway called aggregators whose labels it could not read, so they never said whom they count | It leaves them uncalled |
| At 28 hops the gateway still awaited the last sweep when its neighbours listened, so no schedule was ever delivered | The downlink starts after that sweep |
| Hails that were made rare while hundreds were missing stayed rare | They are asked for anew once half are back, and a sensor among missing ones passes the wake-up on |
| Aggregators began a schedule with the different plans that had come with their routes, so its first round hung on a call | They get the plan again as the start is announced, and it then stays |

The last was found through the test of fades, whose seed had passed by 0.0001. Over eight seeds that test's coverage is as before: 0.976 and 0.975.

**Tests.** `tests/mesh/firmware/test_revised.py`, and the long rounds and the replaced gateway in `test_rounds.py`.

**What failed.** Taking outdated readings out by a further pass in every round, as grown trees do, left no time for the letters. A real cluster of
1,000 sensors, 27 hops deep, covered about ten of them for 45 rounds. Aggregators now remember whose versions are outdated.
Leaving time for a whole pass before the downlink squeezed it at 17 hops, and slowed every parcel.

**Still open,** with a test that is expected to fail: [only a gateway beside a dead one stands in for it](planned-standby-never-took-over.md). A retired or moved one has
[its own entry](planned-lost-a-retired-gateways-sensors.md).
