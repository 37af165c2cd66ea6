# A mesh in which sensors find their own way

The first protocol's gateway held a picture of the tree and repaired it from afar. Its code last stood at 06183f1.
The mesh protocol describes what replaced it. More entries cover its parts:
[the uplink](mesh-uplink.md), [rescue](mesh-rescue.md) and [growth](mesh-growth.md). Later ones cover
[fades](mesh-fades.md), [the trunk](mesh-trunk.md), [the search](mesh-search.md), [doors](mesh-doors.md) and
[the shift's length](mesh-shift-length.md). The figures below are from before those.
[A later diagnosis](mesh-diagnosis.md) shows where this design fails.

## The problem

On the links of [the ruler](ruler.md), the first protocol covered 0.62 to 0.76 of `field` at 59% to 77% of raw,
and its worst-off sensor lasted under half a year. Every failure had one root: the gateway had to guess why a branch was
silent, from a survey that was wrong. A dead link looked like a dead relay, so the gateway moved a thousand healthy
sensors, saw the relay come back by another way, and moved them back.

Mending from below needs one thing that the first protocol could not give. A sensor must be able to send its reading by a second way
without knowing whether the first worked. With every relay merging counts, that risks counting it twice.

## The choice: few aggregators, and names for everything else

A value with its sensor's name costs 2 or 3 bytes, and can travel any way, any number of times. A summary costs 100 to
1,400 bytes, and must arrive once. Near the leaves names are the cheaper. So nearly all sensors only forward named
values, and hold no state that anyone else depends on. About 30 aggregators, in a chain along the site, turn values into
summaries, and each summary lists its contributors. The gateway never needs to know the tree: it compares lists.

| option | built | what decided it |
|---|---|---|
| more repair rules at the gateway | no | the guess stays a guess, and `mesh/` was already 5,900 lines |
| every sensor aggregates, and re-parents itself | no | each move needs an agreement on who holds the count; a lost acknowledgement leaves it open |
| a trunk on a calendar that the gateway plans, with fixed backup parents | no | the plan rests on the survey, of which `field` has a fifth wrong |
| sealed summaries, passed on unmerged | no | the bytes grow with the depth |
| a tree grown by breadth alone, where any node with many values aggregates | yes, for round 0 | aggregators form many parallel branches, each with its own summary and calls |
| **one spine, grown locally, with named values around it** | yes | the figures in [the measurements](../docs/measurements.md) |

The four that were not built were settled by argument and rough sums, so they are weaker evidence than the rest of this journal.
[Fades](mesh-fades.md) later needed a second way for the spine. [Four trunks](mesh-trunk.md) were built for that, none on a calendar, and detours won.

## What it bought

The first protocol's figures are [the ruler's](ruler.md), without clock drift. The new lives are over three or four rotations at 8f29846, on one seed each.

| site | coverage, before | after | worst-off sensor's years, before | after |
|---|---|---|---|---|
| `steady` | 1 | 1 | 10.3 to 10.8 | 11.3 |
| `drift` | 1 | 1 | 4.8 to 4.9 | 9.3 |
| `field` | 0.62 to 0.76 | 0.9995 | 0.3 to 0.4 | 5.9 |

## What it cost

- **Life on easy readings.** On the built-in bridge the worst-off sensor went from 11.1 years to 8.0. The cause has not been traced.
- **Bytes.** Names travel further than counts did, and lists ride with summaries. `steady` went from 8.6% of raw to about 12%.
- **One spine is one point of failure.** A spine node's death cuts off everything beyond it, up to half of the mesh.
  A round has time to mend two such deaths at most.
- **Shapes unlike a bridge.** With over 24 neighbours a report needs an acknowledgement, and a dense bridge takes a fifth of raw. A chain of
  100 hops covers 0.95. The first protocol's central plan covered all of it, on ideal links.
- **Simulation speed.** A sensor now listens in more slots, and each listen is an event. See [the simulator](simulator-speed.md).

## Wrong guesses

- **That a summary was small beside a sensor's 16 KiB.** A first measurement of the peak gave 63 KB: six copies of one summary
  were alive at once, in parts, joined, decoded and merged.
- **That `classic` would fit the same tree.** With one spine it decided no round of `drift`. It takes one for each 1,500 sensors.
- **That a simpler protocol would have few rules.** The seeded fault simulation found ten faults, most of them at a border
  between two gateways or in two schedules that kept in step. Each needed a general rule. `mesh/` shrank by only a fifth.
