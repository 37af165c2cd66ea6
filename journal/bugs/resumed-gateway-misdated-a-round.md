# A gateway that resumed in mid-round had its readings dated at the round's start

**Found by** a model testing the stations.

**How it showed.** A gateway was paused across the start of a round. The round was saved as `complete`, with readings from 12 s after its time.

**Cause.** `Port.rounds` yielded the present round however much of it had passed.

**Fix.** It leaves out a round that began over 2 s ago, just as a gateway that restarts does. Dating the round by that gateway was no cure, as the others' readings are from its start.

**Cost.** That gateway's sensors are unreached for the round. A program that is always busy when a round begins now misses those rounds.

**Test.** `test_a_round_is_left_out_if_the_program_comes_to_it_after_its_beginning`.

**Attempts that failed.** None.
