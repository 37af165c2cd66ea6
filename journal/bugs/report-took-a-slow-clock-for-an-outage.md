# The report took a logger's slow clock for an outage

**Found by.** A model testing the clients.

**How it showed.** Rounds were saved every 2 s, from a logger that was 90 s slow. The report said "Monitoring had not resumed by the end".

**Cause.** It held the last round's time, which is the logger's, against the station's clock.

**Fix.** If the station is well and has saved a round within two intervals, the period ends with that round.

**Cost.** While a feed works off a backlog, the report ends with the last judged record and shows no gap after it.

**Test.** `test_a_logger_s_slow_clock_is_no_outage_while_rounds_come`.

**Attempts that failed.** None.
