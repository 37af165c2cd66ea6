# Open: behind one cut in a ring, sound sensors stay out for hours

**Found by.** A model testing the mesh.

**How it showed.** In a ring of 64 sensors, the twelve links across one place failed. Every sensor still had a sound way of at most 11 hops.
On two seeds of four, a fifth of them were out 250 rounds later, and the other two lost 1,700 and 2,400 readings. 0.4.0 does the same.

**Cause.** The gateway learns of a dead link only from the complaint of the sensor whose seat it carries. On seed 0 it knew of two of the
twelve after 70 rounds, and of five after 250, and it rated none above a loss of 0.6. So each new schedule crossed the cut by other links,
and took away the helpers through which the far side had been reporting. No census was ordered.

**Fix.** Open. The fix to try is a census before a schedule replaces one whose sensors report through helpers. A parent that never hears a
child which is heard elsewhere could also report that link.

**Cost.** None.

**Test.** `test_behind_a_cut_in_a_ring_sensors_go_the_other_way_round`, as a known issue.

**Attempts that failed.** Ordering a census once one sensor in 50 is strained, in place of one in 10, changed nothing on four seeds.
