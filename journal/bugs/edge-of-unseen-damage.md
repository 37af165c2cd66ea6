# A hanger at the edge of unseen damage took that for its home

**Found by** the seeded property test, in 1 of 1,400 seeds of `UnseenSite`.

**How it showed.** Seven hangers failed alike at once. Noise listed the outermost until it alarmed, and its alarm cleared when it fell back among the others.
So did that of one which leapt out of them and back.

**Cause.** A sensor's earlier value was taken for sound, though it may have been read in a crowd that had formed since the census.

**Fix.** A home that is found while the channel has a new crowd proves nothing for as long as the channel has one. The alarm stands
and says so. It clears when the crowds are again as few, or by a reset. Where so many sensors are missing that a round cannot tell,
the other of the two rounds decides. A home from before the new crowd still counts.

**Cost.** The census shows that some crowd is new, but not which, so a sound gauge of such a channel can need a reset too. In 250 seeds
each, the alarms that stood on sound gauges at the end went from 196 to 245 on `UnseenSite`, from 152 to 159 on `HarshSite`, and stayed at 169 on
`DamagedSite`. In 240 to 350 rounds each of `steady`, `drift` and the built-in bridge, the counts of events and of standing alarms did not change.

**Tests.** `test_one_of_many_that_failed_unseen_keeps_the_alarm_that_noise_at_their_edge_raises` and
`test_a_hanger_that_leaves_unseen_damage_and_falls_back_into_it_keeps_its_alarm`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
