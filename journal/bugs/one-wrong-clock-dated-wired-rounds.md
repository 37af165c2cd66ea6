# One wrong clock could date every wired round

**Found by.** A model testing the stations.

**How it showed.** With the leader's clock an hour fast, and stations 20 ms apart, all rounds were dated an hour
ahead.

**Cause.** A wired round is decided within milliseconds, and was dated before the other stations' sightings had come.

**Fix.** While no two clocks agree, the decision waits up to 1.5 s for a linked station's. It costs nothing while the
clocks are right.

**Test.** `test_a_round_that_is_decided_at_once_waits_for_a_third_clock_if_two_disagree` in
`tests/log/test_calendar.py`.
