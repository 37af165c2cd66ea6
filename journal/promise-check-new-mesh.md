# The promise check on the new mesh

## The problem

The mesh's protocol was written anew, and the stations gained keyed actions, `/api/events`, true times and the mending of
zeroed sectors. [The earlier checks](promise-check.md) say nothing of these. A model that wrote none of the product extended
`harness/promises` and made two passes. Neither found a wrong verdict, or a round or action that was changed, repeated or
lost. Both found losses of coverage around a lost host, and the last pass has one breach.

## What the check gained

- An operator at each station sends every action under one `Idempotency-Key`: to the next station after 0.3 s without an
  answer, and once more after it is confirmed. Earlier tries stay open, so a paused leader finds them when it resumes.
- Every station's events are read as they come and again at the end, and held against each other, the confirmed actions and
  the webhook's order.
- At real time a round's `time` is held against the recorder's clock. Before, only the spacing was judged.
- `sectors` zeroes 4 KiB in both files of a stopped station. Every other time it picks a sector that holds a saved round's
  digest, since most of such a log is notes. `standstill` stops time.

## The runs

Each was made once, with `python -m harness.promises.drive SITE SCENARIOS --speed X --seed S`, three hosts and 10 or 20
followers. They ran up to five at a time on 8 cores of a shared 32-core machine, at a load of 12 to 50. The sites are
[reference sites](../docs/measurements.md#reference-sites) of 6,000 sensors. With three gateways each host has a whole mesh; with one,
the mesh is cut across hosts. `field` has a wrong survey and bad frequencies.

The first pass, while the firmware was still changing:

| site, gateways, its seed | scenarios | speed | seed | rounds | faults | result |
|---|---|---|---|---|---|---|
| `drift`, 3, 9101 | `hosts after_kill after_pause` | 6 | 9111 | 120 | 7 | **failed**: finding 2 |
| `field`, 1, 9102 | `failover outages`, before the additions | 6 | 9112 | 104 | 20 | passed |
| `steady`, 1, 9103 | `sectors failover` | 6 | 9113 | 65 | 18 | **failed**: 1 |
| `drift`, 3, 9101 | `standstill one_host` | 1 | 9114 | 26 | 4 | **failed**: 2 and 4, and a round served 30.2 s after its readings |
| `field`, 3, 9105 | `hosts` | 6 | 9115 | 91 | 3 | **failed**: 4 |
| `steady`, 1, 9103 | `disks runbook` | 6 | 9116 | 64 | 17 | passed |
| `drift`, 3, 9101 | `after_pause after_kill one_host` | 6 | 9117 | 49 | 6 | **failed**: 2 and 3 |

The last pass, on one commit, after the fixes for 1, 2 and 4 and before that for 3:

| site, gateways, its seed | scenarios | speed | seed | rounds | faults | result |
|---|---|---|---|---|---|---|
| `drift`, 3, 9201 | `one_host` | 1 | 9211 | 16 | 2 | passed; it ended before the killed host had rejoined |
| `steady`, 1, 9203 | `standstill` | 1 | 9212 | 13 | 2 | passed |
| `steady`, 3, 9204 | `hosts` | 6 | 9213 | 92 | 3 | passed |
| `field`, 1, 9202 | `sectors failover` | 6 | 9214 | 62 | 18 | passed |
| `drift`, 3, 9201 | `after_pause after_kill one_host` | 6 | 9215 | 49 | 6 | **failed**: 5 |

In the last pass 15,309 keyed actions were each saved once. Losing the leader stopped saving for at most 1.68 s.

## Findings

1. **A resumed leader denied a saved alarm.** It answered 404 to 32 repeats of acknowledgements that were already saved, for
   alarms that rose during its pause. Fixed: a station catches up before it denies.
2. **A lost host cost a healthy neighbour's whole mesh**, for a round or two, at 6 of 6 returns in one run. The neighbours held
   the verdict for three rescues of the lost host's sensors. The station gave up on the slower one and asked the other alone,
   and an exact verdict without a mesh outranks an incomplete one with it. The first guess was load, but real time showed it
   too. Lockstep did not. The fault simulation's paced cluster, given the same site, did in 3 of 7 timings.
   Those three are fixed: a neighbour's sensors get one rescue, and a late gateway is asked at once.
3. **A host that restarted while the next tree grew cost a mesh at the change of shift**, eight rounds later. Its gateway had
   no next tree, so 250 of its sensors stayed guests, and their host's new tree dropped them. On the last pass's commit the
   paced simulation still lacked 2,270 sensors in that round. With the later fix, which calls the change off, it lacks 7.
   Real processes have not run that fix.
4. **The recorder was wrong.** With the keyed operators it made actions faster than its own dawdling receiver takes them, and gave
   up on the backlog after 60 s, which left no time to read the events either. In both runs a store holds every confirmed action
   once. The load is unchanged; the recorder now waits until the backlog has not shrunk for 60 s.
5. **Open: a paused host cost 40 of the other hosts' 3,931 sensors** for one round, where 1% allows 39. That was round 32, just
   after a change of shift, and ten rounds after the other host's own restart. They were probably guests, which
   [the limits](../docs/guarantees.md#limits) except and the checker does not. That was not proved.

Also seen, and broken by no rule: on `drift`, a round in which a host is lost or returns can still be `incomplete` at 29.9 s.
The station's preference in 2 remains, so a gateway that has no time for the deciding pass is still left out whole.

## After the last fixes

Three more runs were made at 53ef9ee, at six times real time, each once.

| run | rounds | faults | result |
|---|---|---|---|
| `failover` on `steady`, seed 9312 | 44 | 12 | no breach; saving stopped for at most 1.57 s |
| `after_pause after_kill one_host` on `drift`, seed 9313 | 47 | 6 | no breach; complete across the change of shift, after hosts were killed during growth |
| `hosts after_kill after_pause` on `drift`, seed 9311 | about 120 | 7 | **not judged**: it was stopped before its end, and its record is cut short |

The loss of 40 sensors did not recur, but these are other seeds, so it stays open.

## Not covered

- Several machines, partitions, power loss, wrong clocks, a fixed pair, and 50 followers.
- In the last pass: old, empty and corrupt disks, long outages of stations, and any lost host on `field`.
- One lost host of a cut mesh, `during_loss`, and the `after_long_` scenarios.
- Battery life. The share of raw was judged in 77 steady rounds of the first pass (at most 16.8%) but only 2 of the last (15.3%).
