# The webhook dropped a cluster's first alarms after a day of refusals

**Found by** a model testing the clients.

**How it showed.** If the receiver had never accepted anything, an alarm was given up once it was 2,880 rounds old.

**Cause.** That reach is for a webhook that is added to an old log, but it was counted anew at each try.

**Fix.** The log's first `Numbering` fixes the start. A log that has already dropped alarms so, and has had nothing accepted
since, sends them now.

**Test.** `test_a_first_alarm_waits_for_a_receiver_that_is_down_for_over_a_day`. No attempt failed.
