# Known damage paged under a second id as full disks were freed

**Found by** a model that freed three real stations' disks one at a time, four seconds apart.

**How it showed.** In two of four orders, `outlier-2-32` paged again as `outlier-2-62` or `outlier-2-52`. In one of them `unreached-12` rose, though every round was complete.

**Cause.** The first station that could write took over the rounds, while the verdicts so far stayed in another's memory. Behind that gap it had to assume that alarms had been reset,
and it knew nothing of those that had risen since the disks filled.

| option | why not |
|---|---|
| The station with the full disk goes on judging | Verdicts would stay in memory beside a sound disk, perhaps for days |
| Doubt no alarm across a gap that a present peer has judged | Damage that began in the gap would still get a second id |
| **The station that can write copies the verdicts first** | Chosen. It also puts them on a disk |

**Fix.** While nobody leads, a station that cannot write offers its queue to those that can, and judges until one has caught up. The new one repeats the unsaved pages under their own ids.
A peer of the last release makes no such offer, so nobody waits for it for over 1.5 s.

**Test.** `test_the_first_disk_that_is_freed_takes_the_verdicts_so_far_and_judges_on_without_a_gap`.
