# Takeovers failed on large, stormy sites

**Found by.** A run of the reference sites. A model traced it.

**How it showed.** On `storms-2` with seed 9777, one of two gateways is off from round 450 to 500. Some 2,400 to 4,400 of 6,000 sensors were
out all that time, and about 1,000 still were at round 600. No verdict was wrong. Three of five draws of the radios failed alike, and so did one of two fresh sites.

**Causes.** [Knocks](../knocks.md) were not among them. A ward has no fallback to its deputy, so each of these could hold it up for good.

| cause | fix |
|---|---|
| One dead sensor or link on the graft's way. On a strip of 600, all twelve such trials still lacked most of the ward after 50 rounds | The deputy grafts anew round a hop that takes no parcel, or round a way that has brought nothing for seven rounds. The trials then took four to nine rounds |
| With a quarter of the sensors missing, a graft avoided none of them, and so led through one that had long been dead | It avoids those that went missing before that crowd |
| A parent that got its mend early gave its new child up, and then listened only when the report was due. On a long trunk that is always late | A child that may have been given up says on time that more will come |
| The final call is delayed for a graft's parcels, and then never brought the deputy's plan to the far end. Reports under another plan are not counted | The plan goes ahead in a call of its own, and a long trunk always stays for a late call |
| A very long trunk's reports were dropped when the downlink began, and a branch that had been late twice was no longer awaited | They are carried until the last call, and a deputy awaits a large branch that is said to be coming |
| Aggregators that no call reached went to rest, although their reports arrived | On a long trunk they go on while their reports are taken |
| Mends were not rushed to sensors that were also owed a route. Plans and whole routes made the rest five times as long | All mends are rushed, without plans, and a second change of role is as short as the first |
| After 24 rounds the deputy sent all of the missing their routes again. Their gateway came back to 2,400 mends to undo, among which the 60 of its trunk were held up | No route is doubted while a graft is on its way |
| One dead aggregator made the deputy plan for both meshes, whose delivery jammed the graft | That waits for the deputy's usual 240 rounds |

These are the readings lost from round 450 to 520, in thousands. All but the last row were played before the two changes for very long trunks.

| site, and seed of the radios | before | after |
|---|---|---|
| 9777, 0 | 228 | 20 |
| 9777, 1 | 146 | 50 |
| 9777, 2 | 218 | 69 |
| 9777, 3 | 59 | 42 |
| 9777, 4 | 42 | 31 |
| 12105, 0 | 26 | 20 |
| 12106, 0 | 151 | 43 |

The whole run of seed 9777 then had a settled coverage of 0.966 in place of 0.852, and took 19.1% of raw in place of 24.8%.
With the mesh's other fixes up to 979f24e4, it has 0.950 and 19.9%.

**Cost.** A new graft retimes the deputy's own trunk, which can cost that a round. A part of a long trunk that is cut off goes to rest only hop by hop, and listens for calls meanwhile.

**A ward at rest.** One that the graft has not reached within seven rounds goes to rest. It was then woken at about one hop a round, and two of the rows took 18 and 34 rounds for that.
A sensor at rest scans four lanes for hails in each round. So the hail for a deputy's parcel now names the next three sensors on its way, and each of them hails in a later lane of the same round.
That costs up to twelve more bytes in each of those beacons, and the named sensors a train each.

`test_an_adopted_mesh_is_served_within_eight_rounds_once_its_delayed_graft_can_reach_it` cuts the links between two meshes on a strip of 300 for ten rounds. On six strips, these rounds then passed until the ward was nearly whole.

| | 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| before | 15 | 16 | 16 | 12 | 17 | 10 |
| after | 6 | 4 | 6 | 6 | 5 | 10 |

On the last strip the first hails failed to wake the next sensor on the way, and the deputy grafted anew meanwhile.

**Still open.** On the last site, the hand-back [still lacked 276 sensors](drifted-group-stays-out-after-a-hand-back.md) after 20 rounds.

**Tests.** `tests/mesh/firmware/test_grafts.py`. The wait for late reports and calls, the shorter mends and the last row of causes have shown only on the large sites.

**Attempts that failed.**

- Grafting anew whenever any parcel was stuck. Dead leaves then caused a graft in nearly every round.
- Giving up a whole way when one of its hops was reported. The trunk grew too long for calls, and one draw lost 171,000 readings in place of 69,000.
