# A new station got a vote before it had caught up

**Found by** the simulation of changes of membership, in 1 of 80 seeds, once it no longer excused a wait beside a new station.

**How it showed.** Station c was exchanged for d while c still ran. The leader took d in at once, though d was away or still empty. The status showed three voters and no warning. One lost disk
then counted as the second, and nothing was saved until a loss was accepted.

**Cause.** Each station passes on the standing of "the third", without its name. The partner's last beat still spoke of c, and the leader read it as being about d.

**Fix.** That standing counts only for a station that is in the sender's own membership.

**Test.** `test_a_new_station_is_not_taken_in_on_what_was_said_of_the_one_that_it_replaces`.
