# Rounds were dated in the future, and time then went back

**Found by.** A model testing the stations.

**How it showed.** One host or gateway was cut off, and the others stood still for a while. At its return the cluster
jumped to its round number. The rounds between were refused, and dated up to the standstill's length ahead. A false
`unreached` alarm rose on healthy sensors.

**Cause.** The greatest clock won, and a round that nobody saw begin was dated one round after the last, with no
regard to the next.

**Fix.** A real gateway that returns ahead of running ones is started afresh, so no round is skipped; it misses one. A
simulated radio cannot live a slot twice, so there the rounds are still skipped, and share the time that there was.

**Test.** `test_more_rounds_than_there_was_time_for_are_not_dated_in_the_future` in `tests/log/test_calendar.py`, and
`tests/station/test_clocks.py`.
