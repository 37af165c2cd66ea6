# A mesh that was tried again got seats that were gone

**Found by** a model testing the mesh with random faults.

**How it showed.** Sixteen sensors lie in a row with four gateways. G3 is dead from the start, G0 is off for four rounds, and G1 dies. S9 to S15 have a power cut from round 8 to 28.
All are covered again by round 75. Then S12, which has four sound links, is `unreached` in 94 of the 110 calm rounds from round 90. Six other seeds lose it in 2 to 10 rounds. No verdict is wrong.

**It came with the fixes for [meshes without a deposit](strays-were-given-up-halfway.md).** e341a6eb loses no round from 90 to 129 on any of the seven seeds.

**Cause.** The deputy, G2, takes over its own old deposit, and with it seats that their parent no longer listens to. A schedule is named here by the round in which it was made. This is seed 22.

| round | what happens |
|---|---|
| 12 | G2 makes schedule 12, which seats the strays S12 and S13 at S11. They have no power, and never get it. |
| 20 | It announces that schedule for round 32, so its deposit holds it. The stations keep this deposit for G3's mesh, as no later one names that mesh. |
| 23 | It sets G3's mesh aside. Schedule 12 starts all the same. |
| 52 | Schedule 32 starts, which was made without that mesh. S11 now has no family. |
| 71 | G2 tries the mesh again. `handover.adopt` and `_graft` put the routes of schedule 12 for S12 to S15 beside the others' routes of schedule 32. |
| 71 | `handover.is_whole` asks only whether each seat's parent has some route. So G2 plans no successor, and `_PATIENT_ROUNDS` puts the next off for 240 rounds unless the mesh is strained. |
| 83 | S12 and S13 get those seats as mends. Nobody listens in them, and S12's ways in the fallback lead only to the dead G3, S13 and S14. |

At e341a6eb the mesh is set aside before schedule 12 is announced. The deposit then holds no routes for it, so the retry makes a new schedule at once.
The fixes lengthen the trial and announce sooner, which exposes a check that was already too weak.

**Fix.** `is_whole` asks whether the parent's route has the seat's family. G2 then plans in round 72, and the new schedule starts in round 88.

| | e341a6eb | before this fix | with it |
|---|---|---|---|
| Rounds from 90 to 129 without S12, on seed 22 | 0 | 37 | 0 |
| Of seeds 0 to 5, those that lose it in any | 0 | 6 | 0 |
| The same of ten fresh seeds, 100 to 109 | Not run | 5 | 0 |

**Cost.** Its cost in charge is not measured.
Every graft passes through that check, so look for grafts that now cause a needless schedule. A parent that has the same family by chance would still pass it.

It does not cure `test_a_mesh_without_a_deposit_is_whole_within_an_hour_though_it_is_set_aside`. The deposit of round 20 lists S12 to S15 as owed their routes, and `adopt` does not read that.
To take over no route that is still owed might cure both bugs. That has not been tried.

**Test.** `test_a_mesh_that_is_tried_again_after_a_change_of_schedule_stays_whole`.
