# A clock of an earlier log was taken for the present one's

**Found by.** A model testing the stations.

**How it showed.** After `init`, a gateway that kept running, or a host that kept its folder, made the new log begin
with as many refusals as the old one had rounds. One station on an old folder moved the hosts' clock, or sent them its
revisions.

**Cause.** Nothing on the gateway port said which log a slot belonged to.

**Fix.** Replies, reports and checkpoints name the log. A peer heeds one log, and goes over to another only on a
leader's word. It then forgets its clock; a simulated host starts from the survey, with full batteries.

**Test.** `tests/launch/test_new_log.py`.
