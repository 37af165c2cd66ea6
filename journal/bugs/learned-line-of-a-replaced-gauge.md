# `calibrate --from` gave a new gauge the line of the old one

**Found by.** A model testing the commands as a user.

**How it showed.** A gauge was replaced while all learned, and a revision gave it the zero 400. `calibrate` put 100.31 in its place.

**Cause.** It took the last period without asking what had happened since that opened.

**Fix.** Each revision now tells whose period is open, and whose baseline it has changed. A line from before such a change is passed over,
and its sensor is named.

**Cost.** Such a sensor must learn again, even if it is the same gauge. Stations and run folders of 0.4.0 do not tell of these changes.

**Test.** `test_a_gauge_that_was_replaced_since_its_period_opened_does_not_get_the_old_one_s_line`.
