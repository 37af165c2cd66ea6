# The dashboard warned of readings that were not due

**Found by.** A model testing the clients.

**How it showed.** Ten of 40 hangers recorded in every fifth round, as the site said. The page warned in four rounds of five, so a true loss
looked the same.

**Cause.** The page did not know which sensors are slow.

**Fix.** `/api/site` gives them. Without a reading they get a plain banner, and count as missing once an alarm says that they are overdue.

**Cost.** One round cannot show whether a slow sensor was due in it. So the warning comes only with the alarm, and a past round has only the
plain banner.

**Test.** `test_sensors_that_record_less_often_are_no_warning_until_they_are_overdue`.

**Attempts that failed.** None.
