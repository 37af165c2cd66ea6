# A past report called a drift alarm shelved that was shelved only afterwards

**Found by** a model testing the report.

**How it showed.** The alarm was shelved after the period, and a later check found that it had doubled within the period.

**Cause.** A drift's rise is dated by its day, but says whether the alarm was shelved when the rise was saved.

**Fix.** The report goes by the alarm's other events.

**Cost.** None.

**Test.** `test_a_past_report_does_not_call_a_drift_shelved_that_was_shelved_only_afterwards`.
