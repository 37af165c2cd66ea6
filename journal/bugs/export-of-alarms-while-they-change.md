# An export of alarms missed one and repeated another

**Found by.** A model testing the clients.

**How it showed.** With over 1,000 listed alarms and an operator acknowledging, `export --table alarms` from a URL left
out an alarm that nobody had touched.

**Cause.** The client paged by offset through a list that is sorted by state.

**Fix.** `/api/alarms` takes `after`, which pages by id, and the client sorts the whole afterwards. Starting again
whenever the list changed was rejected: on a busy site it would never finish. The export now holds the listed alarms in
memory.

**Test.** `tests/web/test_listings.py`, with an acknowledgement between pages.
