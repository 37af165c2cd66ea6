# On the planned mesh, four deaths cost most of a small mesh for hours (partly open)

**Found by** a model testing [the deputy](planned-standby-never-took-over.md). The code before that was no better.

**How it shows.** One of two gateways is dead, and 12 sensors die, four of them the other's. Of its 44 live ones, 31 are out for 460 rounds. With both gateways up it is 100.

**Cause.** The deaths cut the trunk, and left one chain of live sensors past the cut. Three rules then kept the mesh from using it.

- A sensor kept no memory of failures, and tried its dead ways first in every round. Each try costs a sweep of the fallback, so the reports never got through.
  With most sensors missing, the gateway makes no schedule.
- A round that lost all the strained sensors counted as one without strain, and began the count of 30 anew.
- A deputy counted no strain at all, not even that of its own sensors.

**Fix.** A way that has failed as the first choice in four rounds since it was last heard is tried last. It gets its usual turn 16 rounds after its last failure, and a gateway always does.
A round with most sensors missing does not reset the count, and a deputy leaves out only its wards' strain.

| site | before | now |
|---|---|---|
| The test's | Over 30 live sensors out in every round | They are out in most rounds, and whole after 92 |
| The same, with the deaths in rounds 78, 82 or 90 | Not played | Whole after 41, 54 and 50 rounds. The first loses 34 sensors in three later rounds |
| The same with both gateways up | 100 rounds | Whole after 60 rounds |
| 16 strips of 80 sensors, of which 24 die: readings lost that had a path | 2,334 | 1,398. Four strips are worse, and all end whole both times |

**Still open.** No mend gets past the cut, so the far side loses many readings until a new schedule starts. A mesh that never again hears half of its sensors still gets none.

**Cost.** Two small numbers for each of a sensor's five ways. A way that is back can be passed over for 16 rounds, while the others work.
Every rough site has failing ways, so its runs change: see [the scores](../mesh-scores.md).
A way that fades or collides can be taken for dead too. A model testing this found 23 to 30% more readings lost in strips of 20 to 25 hops with fades of 5 s (12 runs), and 38% more
in one strip with rounds of 3 s and 15% loss (14 runs). Small `steel` sites with fades lost 27% fewer (9 runs). The rule stays, as hours without most of a mesh are worse.

**Tests.** `test_a_few_deaths_cost_a_deputy_no_sound_sensor_of_its_own_for_long`, and `tests/mesh/firmware/test_deaths.py`. The first is also played to only 25 rounds after the deaths, and is then expected to fail.

**Attempts that failed.** Making and starting schedules while most sensors are missing. Their routes hardly got past the cut, and after two of them and 115 rounds, 7 sensors were still out.
Counting every failed try, not only first choices, made the test's site whole in 50 rounds. But collisions then got live ways put last, and a disc of 12 with rounds of 1 s lost 6 readings in place of 1.
