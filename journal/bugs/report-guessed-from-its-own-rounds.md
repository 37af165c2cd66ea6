# The report guessed what the roster and the alarms already say

**Found by.** A model testing the alarms, and one using the page in a browser.

**How it showed.** A channel of three sensors and a dead sensor elsewhere gave 0% availability, and one day of 12-hourly
records 0.06%. A sensor that was added and never heard was credited with 90%. The gravest alarm was chosen by a spike
that had cleared. A shared alarm kept its first 600 sensors when one was left. A period inside an outage was refused,
one restart was three gaps, and an alarm that was only acknowledged in the period had "cleared during it".

**Cause.** Channel sizes, the interval and the roster were inferred from the period's own rounds, and a sensor's entry
was ranked by the worst of all its alarms.

**Fix.** Sizes and membership come from each revision's layout, and the interval from the rounds around the period too.
An entry goes by the alarm that stands, in the dashboard's order. A shared alarm's sensors come from the list of alarms
or, for a past period, from its last round.

**Test.** `tests/web/test_report_truth.py` has one for each.
