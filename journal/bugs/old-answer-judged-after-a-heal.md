# After a heal, a round was judged from an old Answer and a new one

**Found by.** A model testing the stations.

**How it showed.** A station judged two rounds while it was cut off with two real gateways. One of those restarted beside the pair,
who gave the first number again. The station returned and took the lead. It saved the next round as `complete`, from the dead
gateway's old Answer and the other's new one, with false certain outliers and dated 20 s early.

**Cause.** A desk took a round's number for a moment. It forgot its Answers only as a follower, and only if its gateways went back by
two rounds. Nothing told it when the log set its rounds aside.

**Fix.** Answers are judged together only if their clocks began the round within a round of each other, by the station's monotonic
time. A desk in any role forgets its clock, Answers and sightings when its real gateways turn out to be on an earlier clock. It also
does when the log says that all its pending rounds are late, and what it decides before it has heard that is late too.

**Cost.** After a standstill or a pause of over a round, a station that did not start the gateways has forgotten what it overheard
before. A station that takes the lead at the heal may lack the Answers of the round that is under way.

**Test.** `test_a_round_is_not_judged_from_the_answers_of_an_earlier_moment_with_its_number` and the next in `tests/station/test_clocks.py`,
and `test_what_a_port_server_decides_before_it_learns_that_its_numbers_were_given_up_is_late_too`.

**Attempts that failed.** None.
