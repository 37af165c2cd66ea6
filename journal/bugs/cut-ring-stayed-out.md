# Behind one cut in a ring, sound sensors stayed out for hours

**Found by.** A model testing the mesh.

**How it showed.** In a ring of 64 sensors, the twelve links across one place failed. Every sensor still had a sound way of at most 11 hops.
On two seeds of four, a fifth of them were out 250 rounds later. With the cut nearer to the gateway, some were still out on all three seeds. 0.4.0 does the same.

**Cause.** Only a sensor could report its dead link, and these were missing. A hail from the far side woke them, but that helper's own fallback led back to the cut.
So the gateway could not tell them from dead sensors. It made no new schedule, or one that crossed the cut by other links.
Where they were still heard by the fallback, the next schedule crossed the cut and lost them. A census would have helped little, as its silence was averaged with the last one's probes.

**Fix.** A helper [knocks](../knocks.md), and the gateway plans a region's routes over the links that answered. It measures once that schedule serves.
A schedule that should end a strain is dropped for a census, if it hangs a tenth of the mesh on links that take no parcels. A link on which an ordered census heard nothing loses its earlier probes.

On twelve fresh seeds, at two places, every sensor was back within 80 rounds of the cut, and on ten within 50.

**Cost.** Each cut costs two schedules and a census. A hail for a missing region takes a few more bytes, and up to four short frames.

**Tests.** In `tests/mesh/firmware/test_long_ways.py`: `test_behind_a_cut_in_a_ring_sensors_go_the_other_way_round` and `test_a_cut_near_the_gateway_of_a_ring_is_got_round_too`.

**Attempts that failed.** Ordering a census once one sensor in 50 is strained changed nothing. Going by blocked parcels at once ordered a census beside a dead region, where they had only collided.
