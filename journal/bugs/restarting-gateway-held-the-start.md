# A gateway that kept restarting held up a cluster's start

**Found by** a model testing the gateway port.

**How it showed.** At a first start one gateway was down, and another restarted every 8 s. The sound third made no round in 80 s.

**Cause.** The stations wait 30 s from the last arrival for those that are missing, and took each reconnection for an arrival.

**Fix and cost.** A peer that was ready within the last 30 s does not begin the wait for round 0 again. There is no cost.

**Test.** `test_a_host_that_keeps_restarting_does_not_prolong_the_wait_for_one_that_is_down`. The first form [cut other waits short](second-restart-skipped-the-wait.md).

Two programs on one row still make almost no round at a first start. The status names that cause.
