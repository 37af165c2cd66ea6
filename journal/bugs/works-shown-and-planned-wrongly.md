# A corrected plan of works left the wrong one active, and works were shown wrongly

**Found by.** A model using the page in a browser.

**How it showed.** A plan that was "Not confirmed" was corrected and sent again, and both became active: 494 sensors
were excused for two weeks. Works that had ended early showed their planned period. A day's log lacked works planned
before it. Past works lost sensors that a revision had added. The list went stale in a standstill. Works on a retired
sensor were accepted.

**Cause.** New words got a new idempotency key. The index kept only the sensors as they were planned. The list was
fetched only after a round or a note.

**Fix.** A correction is sent under the first plan's key, so only one of them can be saved. If the first was, the page
ends it and then sends the correction. The index keeps the latest placing too, so each station works out its alarms
again once.

**Test.** `tests/web/test_dashboard_truth.py` and `tests/web/test_listings.py`.
