# A mesh that was tried again got seats that were gone

**Found by** a model testing the mesh with random faults. **It is open.**

**How it showed.** Sixteen sensors lie in a row with four gateways. G3 is dead from the start, G0 is off for four rounds, and G1 dies. S9 to S15 have a power cut from round 8 to 28.
All are covered again by round 75. Then S12, which has four sound links, is `unreached` in 94 of the 110 calm rounds from round 90. Six other seeds lose it in 2 to 10 rounds. No verdict is wrong.

**It came with the fixes for [meshes without a deposit](strays-were-given-up-halfway.md).** e341a6eb loses no round from 90 to 129 on any of the seven seeds.
The fixes were kept because the old bug, which left whole meshes out for hours, was worse.

**Cause.** The deputy's mends seat S12 at S11 under an older schedule, while S11 runs a newer one that has no seat for it.

**Test.** `test_a_mesh_that_is_tried_again_after_a_change_of_schedule_stays_whole`, which is expected to fail.
