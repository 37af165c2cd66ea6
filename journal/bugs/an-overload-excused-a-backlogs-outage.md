# An overload excused a backlog's outage

**Found by** a model running the trial of many tellings.

**How it showed.** A feed began with a backlog that had an overload, and before it five hours without one logger. No `unreached` alarm rose.

**Cause.** The overload ended the wait of all earlier rounds, and each sensor that they lacked counted as awaited, since its backlog might be about to come.

**Fix.** A sensor is not awaited in an overdue round if it has given a later record already.

**Test.** `test_an_overload_in_a_first_backlog_excuses_no_outage_that_has_ended`.
