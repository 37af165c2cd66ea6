# The report took a logger's slow clock for an outage

**Found by.** A model testing the clients.

**How it showed.** Rounds were saved every 2 s, from a logger that was 90 s slow. The report said "Monitoring had not resumed by the end".

**Cause.** It held the last round's time, which is the logger's, against the station's clock.

**Test.** `test_a_logger_s_slow_clock_is_no_outage_while_rounds_come`.

**An attempt that was undone.** If the station had just saved a round, the period ended with that round. But old rounds that have just been saved
can also be a backlog. The report then gave 100% though the time since had no round, and
`test_an_outage_that_has_not_ended_counts_up_to_the_true_time_and_no_further` failed. That false comfort is the worse bug.

**Fix.** The leader now measures how slow the clock is, from rounds that come equally late, and a backlog does not count. The report takes that `records_lag_s` off the true time, and says so.
