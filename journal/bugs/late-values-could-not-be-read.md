# The values of records that came late could not be read

**Found by.** A model testing the clients.

**How it showed.** A logger's eight records came after their rounds. They were judged and saved, and no route or export gave their values.

**Cause.** Values were served only from rounds.

**Fix.** `/api/late/values` serves them, and `export --late --table values` writes them. A sensor's trend and `/api/sensor/values` still go
by rounds alone.

**Cost.** One more route.

**Test.** `test_the_values_of_late_verdicts_are_exported`.

**Attempts that failed.** None.
