# Playing rounds again from before a takeover crashed

**Found by.** A search for the mistake behind [the crash before a schedule](replayed-round-before-a-schedule.md).

**How it showed.** In one process, a mesh was started ten rounds back from the flash that it had just after a takeover. The run ended with `OverflowError`.

**Cause.** A graft names clusters after its round. A report gives the rounds of its schedule and its plan as ages, which could not be negative.

**Fix.** A report can hold a negative age.

**Cost.** In those rounds a report is some bytes longer. All other frames are as they were.

**Test.** `test_a_mesh_plays_rounds_again_from_before_a_takeover`.
