# A deep mesh woke at half a hop a round

**Found by** a model testing meshes of odd shapes.

**How it showed.** The gateway of a chain of 75 hops was off for ten minutes. Ten minutes after its return, 58 sensors were still out.

**Cause.** There were two. A sensor repeats a wake-up only in the slots of its rank, and on a deep trunk it was still at work then. And a node that its parent had invited passed no wake-up on, so once the wave had ended, nothing began another.

**Fix.** On the trunk a wake-up is a task, which goes out amid the passes. And a node of the trunk that was at rest passes one on after any beacon that a gateway stands behind. That costs it four short trains.

**What failed.** The task alone left the worst seed as it was, with 58 out. There the trunk was not yet at rest when the wave came. It was awaiting calls, missed the wave, and went to rest four rounds later.

**What is left.** Of twelve seeds, eight are whole two rounds after the return, one after four, and three only after 12 to 16.

**Test.** `test_a_file_of_75_hops_is_whole_ten_minutes_after_its_gateways_return`.
