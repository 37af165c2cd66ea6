# The report gave no location for a limit alarm whose sensors were all back

**Found by** a model testing the report.

**How it showed.** The row named the sensors that had raised it, but not where they are.

**Cause.** Only the sensors that were still beyond the limit were located.

**Fix.** The location is of the same sensors as the names.

**Cost.** None.

**Test.** `test_a_limit_alarm_that_stands_has_its_location`.
