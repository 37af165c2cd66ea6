# After a restore, the first alarms were numbered so low that the receiver dropped them

**Found by** a model testing the clients.

**How it showed.** A hanger cracked while a cluster was rebuilt from a backup. Its `raised` had a lower `sequence` than a delivery
from before the loss.

**Cause.** A new leader saved the pending rounds first, and only then the note that lifts the numbers to its clock.

**Fix.** Each station also submits such a note before its first word to the others, and the leader saves those before any round. A
log goes back only as stations start, and no leader can save without having heard one of them. It costs one note for each start,
and a follower's clock now counts too.

**Test.** `test_rounds_that_waited_for_a_start_are_numbered_above_all_deliveries_before_it`. Lifting whatever is not known to be
accepted was rejected: after each failover, a repeat would come under a new number.
