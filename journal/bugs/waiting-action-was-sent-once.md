# An action that waited for an outage's end was sent again only once

**Found by.** A model testing the dashboard in a browser.

**How it showed.** A station that had just restarted answered 503, and the action stayed unsaved under a stale banner.

**Cause.** It was sent only at the moment when saving resumed.

**Fix.** From then on, or after a station has answered 503, it is sent every 5 s until a station answers for it.

**Cost.** None.

**Test.** `test_a_waiting_action_is_sent_until_a_station_answers_for_it`.

**Attempts that failed.** None.
