# The report counted readings that were never due

**Found by.** A model testing the report.

**How it showed.** Ten tilt meters read every 20th round, as the site said. With no record missing, coverage was 76% and availability 5%.

**Cause.** Nothing that a station or a run served said how often a sensor is due.

**Fix.** A served revision lists its `slow` sensors. Such a sensor is missing only once its next reading is due, and each reading weighs
alike in the coverage.

**Cost.** A run's folder from an earlier release lacks the list, and is reported as before.

**Test.** `test_coverage_is_the_share_of_the_due_readings_that_came`.

**Attempts that failed.** At first every slow sensor was taken to have been read just before the period. A model testing the fix got
"monitored all the time" for a channel that had been dead for hours. The report now reads as far back as its slowest sensor needs.
