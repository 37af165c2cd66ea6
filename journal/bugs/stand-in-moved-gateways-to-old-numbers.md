# A station that was away moved real gateways to its old numbers

**Found by** a model testing the stations, as a lead. It was reproduced with the real desks and `Port`s in simulated time.

**How it showed.** Station c judged 20 rounds while cut off. A gateway restarted beside the pair, who saved rounds under the same numbers.
The gateway then reached c too. At its next restart, or in a failover, it took c's clock, and the pair saved 15 rounds that never took
place as `refused`. So did c itself, if it restarted, caught up, and first met a gateway on the old clock.

**Cause.** A desk doubted a clock only if another gateway was running, or if it had itself seen the log give that clock up.

**Fix and cost.** A clock is started afresh if it skips numbers within two rounds of the log's last time, by both the gateway's wall
clock and the station's. That is the rule by which pending rounds are late. The gateway can miss a round.

**Open.** A gateway that reaches only c for longer is still moved on. The pair then follows it, as that saves c's new verdicts, and refuses the
numbers between. Station c cannot tell whether a pair has saved the gateway's numbers, or another lone station has only used a few. In the second case,
going back would lose its own verdicts. Gateways could pass on how far the log is saved, and c could then set its rounds aside. That was not built.

**Test.** `tests/station/test_two_clocks.py`, where `test_it_skips_no_number_for_that` is the known issue.

**Attempts that failed.** None. Refusing every clock that has leapt was rejected: it would make all of c's later verdicts late.
