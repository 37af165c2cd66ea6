# Only 1,000 unsaved alarms were listed

**Found by** a model testing under load.

**How it showed.** A lone station's pending rounds raised 3,001 alarms. `/api/pending/alarms` gave the last 1,000, and the dashboard counted only those. No request gave the others.

**Cause.** The route cut its answer to the size of a page, but had no pages.

**Fix.** It gives them all, and spells them out as the client takes them. Pages were no option, as the list is worked out afresh when the pending rounds change, and a program that asks once would still miss alarms.

**Cost.** The answer is as long as the flood.

**Test.** `test_every_unsaved_alarm_of_a_flood_is_listed`.
