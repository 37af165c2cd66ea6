# During an outage, alarms' readings were of "just now"

**Found by.** A model testing the dashboard in a browser.

**How it showed.** Rows said so for as long as no round came.

**Cause.** An age counts from the newest round.

**Fix.** While that round is not the present, rows give the time itself.

**Cost.** None.

**Test.** `test_in_an_outage_no_reading_is_said_to_be_of_just_now`.

**Attempts that failed.** None.
