# Open: shelves and works of 0.2.0 on elapsed times need the readings

**Found by.** A model testing the upgrade.

**How it showed.** The readings had hourly elapsed times and no `start_time`. A station had the event `unshelved` in round 29, as 0.2.0
had. An export of its backup had none.

**Cause.** Version 0.2.0 counted these actions by the readings' interval, and saved it neither in them nor in the rounds' times.
Without the file, they are counted by `round_seconds`.

**Test.** `test_the_last_releases_actions_on_elapsed_times_are_the_same_without_the_readings`, a known issue.

**Why it is open.** The saved log cannot tell the two intervals apart. Counting by `round_seconds` everywhere would make all agree,
but would move events that 0.2.0 has delivered. Left to try: an upgraded station could save the interval in a new kind of note, which
the index would have to read before the older ones. That cannot mend a backup that exists already.
