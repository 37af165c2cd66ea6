# The promise check with revisions

## The problem

The check judged every round by the site's first files, so it said nothing of revisions. The mesh's repairs and the conductor
had been reworked too. A model that wrote none of the product extended the check and ran it.

## What the check gained

Operators revise the site by command and over HTTP: two at once, while a host is dead, and while the leader is killed or paused.
Just after a confirmation, all stations are killed and the leader's disk is emptied, or the revision's sector is zeroed.
Each round is held against the files that the operator sent, not those that a station serves. In the end every station must
serve each confirmed revision's files, byte for byte.

The checker's rule for an outlier's growth across a revision was written after reading the product's, so it is no
independent reading of the documents.

## The runs

Each was made once, with `python -m harness.promises.drive SITE SCENARIOS --speed X --seed S --clients 20`, on three hosts.
They ran up to four at a time on a shared 32-core machine, at a load of 7 to 57. The sites are
[reference sites](../docs/measurements.md#reference-sites) of 6,000 sensors.

| source | site, gateways, its seed | scenarios | speed | seed | rounds | result |
|---|---|---|---|---|---|---|
| 92e77a9 | `field`, 3, 18101 | `hosts` | 6 | 18111 | 92 | passed |
| 92e77a9 | `field`, 1, 18102 | `sectors failover` | 6 | 18112 | 61 | passed |
| 92e77a9 | `drift`, 3, 18103 | `after_pause after_kill one_host` | 6 | 18113 | 48 | **failed**: finding 2 |
| 92e77a9 | `field`, 1, 18102 | `disks runbook` | 6 | 18114 | 61 | passed |
| ac5a023 | `field`, 3, 18101 | `revisions` | 6 | 18115 | 35 | passed, but shows finding 1 |
| 9c949d2 | `field`, 1, 18102 | `lost_revisions` | 6 | 18116 | 35 | passed |
| 9c949d2 | `drift`, 3, 18103 | `standstill` | 1 | 18117 | 13 | passed |
| 9c949d2 | `drift`, 3, 18103 | `failover outages` | 6 | 18118 | 104 | passed |
| cec1fdb | `field`, 1, 18102 | `outages --no-spare` | 6 | 18119 | 49 | passed |
| 17e00b1 | `field`, 3, 18201 | `revisions one_host` | 6 | 18211 | 55 | passed, but shows finding 3 |
| 17e00b1 | `field`, 1, 18202 | `lost_revisions sectors` | 6 | 18212 | 51 | passed |
| 17e00b1 | `drift`, 3, 18203 | `after_pause after_kill one_host` | 6 | 18213 | 48 | passed |
| 17e00b1 | `drift`, 3, 18203 | `failover` | 6 | 18214 | 42 | passed |

No verdict was wrong, and no round, action or confirmed revision was changed, repeated or lost. Of 28 proposals, 24 were saved
and 4 were rightly told that a rival was first. Losing one of three stations stopped saving for at most 1.68 s. 72 steady rounds
sent at most 17.3% of raw.

## Findings

1. **Fixed in 4564b10: a revision on poor links cost whole meshes.** On `field` with three gateways (site seed 18101, run seed 18115),
   61 zeros changed while a host was dead. The two healthy meshes were left out of rounds 18, 19 and 21, which were exact over a
   handful of sensors. After a new `resolution`, with no fault in force, one mesh was left out of rounds 27, 28 and 30. No rule
   judges this; it was found by reading the rounds.

   `Gateway._settle` made rescues before the pass that removes outdated readings. If they used up the round, no file of
   summaries was free of those readings, and the Answer held only named values. The same revisions under `oddspan run`, as it
   was and with that pass put first whenever the fullest usable file lacks half of the mesh:

   | unreached in round | 25 | 26 | 27 | 28 | 29 | 30 | 31 | 32 | 33 | 34 |
   |---|---|---|---|---|---|---|---|---|---|---|
   | rescues first | 5,987 | 5,974 | 5,775 | 5,459 | 5,422 | 5,108 | 5,108 | 3,991 | 882 | 815 |
   | the pass first, as an experiment | 5,987 | 1,290 | 1,126 | 100 | 35 | 46 | 24 | 21 | 3 | 4 |
   | 17e00b1 | 5,987 | 939 | 782 | 39 | 3 | 28 | 1 | 2 | 2 | 4 |

2. **Open: a killed host cost 71, 41 and 41 of the other hosts' 4,038 sensors,** where 1% allows 40 (`drift`, site seed 18103,
   run seed 18113, rounds 40 to 42). All lay within 320 m of the border, in the mesh whose host had restarted in round 20, and the
   tree does not change until round 48. So they were probably guests, as in [the earlier case](promise-check-new-mesh.md#findings).
   No station says who is a guest, so that is not proved. The last run of these scenarios had other seeds, so its pass closes nothing.
3. **Open: a healthy mesh dropped out after its neighbour's return** (run seed 18211). Host 2 rebooted in round 50. Host 1 then
   lacked 179, 3, 294 and 1,994 of its 1,999 sensors in rounds 51 to 54, and about 5 in round 55. The three bad rounds were exact, and
   decided after 29.4 s or more. The rule for a return is not applied on a site with events, so the run passed. The site's own
   reboots and the machine's load of about 50 may have had a part. The cause was not traced.
4. **Open: a row of orphans takes three rounds.** A test that the search replaced had a relay die whose six children hear only
   each other, with one way out at the row's end. It asked for all to be back in the next round. On 17e00b1, five are unreached for three.

## Not covered

- Several machines, partitions, power loss, wrong clocks, and 50 followers. A lone host's loss at real time, or on a cut mesh.
- [What the checker does not judge](../harness/promises/README.md#what-it-does-not-judge), which includes planned works, watched
  values and the content of unsaved alarms.

## Repeated on 4bc48d7

Three runs side by side, each made once, at speed 6 with 20 clients, at a load of 18 to 22. The last repeats finding 2's run on the same site files.

| site, gateways, its seed | scenarios | seed | rounds | result |
|---|---|---|---|---|
| `field`, 3, 19101 | `revisions lost_revisions` | 19111 | 67 | passed |
| `field`, 3, 19102 | `sectors failover` | 19112 | 60 | passed |
| `drift`, 3, 18103 | `after_pause after_kill one_host` | 18113 | 48 | **failed**: finding 2 |

No verdict was wrong, and no round, confirmed action or confirmed revision was changed or lost. Of 14 proposals, 12 were saved
and 2 were told that a rival was first. Losing one station stopped saving for at most 1.62 s. True times and the share of raw were not judged.

- **Finding 2 stays open.** The killed host cost 73, 34 and 34 of the others' 4,038 sensors in rounds 40 to 42. So one round broke the limit of 40, where three did before.
- **A round that covered nobody was `partial`** (run seed 19111, round 29, the first under a new `resolution`). The guarantees say that a round
  that reaches nobody is `refused`, but `Evaluation.reached` also counts sensors heard with outdated readings, so this looks intended.
  The next four rounds lacked 1,047, 1,048, 991 and 13 sensors.
- None of these runs has a lone host's return on `field` without a revision, so they do not close finding 3.
