# The report called a gauge back that had died beyond its limit

**Found by.** A model testing the clients.

**How it showed.** A hanger passed `high_high`, and never gave a reading again. A report on a later period said “They are all back”.

**Cause.** A sensor that no verdict of the period listed was taken to be within its limits, though none had covered it.

**Fix.** The report records which sensors gave no reading in the period. It names them as possibly still beyond, and their alarm keeps its
rank.

**Cost.** A sensor that came back and died before the period is named in the same way.

**Test.** `test_a_gauge_that_died_beyond_a_limit_is_not_called_back`.

**Attempts that failed.** None. Reading back to the sensor's last value was not built, as a daily report would then read months of rounds.
