# One machine's wrong clock dated the rounds if it also ran the gateway

**Found by** a model testing the stations.

**How it showed.** The leader's machine stepped an hour ahead for 20 s, and those rounds were saved an hour ahead.

**Cause.** Any two clocks that agreed settled a round's time, though the station's and the gateway's were one clock.

**Fix.** A time waits for the other stations if any clock breaks the even spacing, or if the clocks differed on the round before. Of three stations the middle one counts,
as those are three machines. Two stations that leap away together still lose to two clocks that continue the log.

**Cost.** Such a round waits for the others' next beat, or for 1.5 s if one of them hears no gateway.

**Test.** `test_one_machine_s_wrong_clock_is_outvoted_though_it_runs_the_gateway_too`, `test_a_machine_that_runs_the_gateway_and_drifts_along_with_its_rounds_is_outvoted`.

**Attempts that failed.** Giving every tie to the time that continues the log. A machine that drifts takes the rounds' pace with it, and so would always continue the log.
Waiting likewise for simulated hosts, whose rounds take seconds anyway, only held verdicts back from the disk.
