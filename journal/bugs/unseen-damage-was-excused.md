# Hangers that had failed alike were excused as a thinned crowd

**Found by** the seeded property test.

**How it showed.** More than k hangers failed at once, so none was listed. An outage thinned them and they alarmed. The alarms cleared when it ended.

**Cause.** Any sensor that was listed only for want of others was excused, whether or not their crowd was sound.

**Fix and cost.** Each channel keeps a census of the groups that it had when first heard. While it has more crowds than those, or lacks a tenth of those
sensors, no return excuses anything in it. Sound sensors that an outage lists in such a channel can then need a reset.
Of 200 seeds of the first `UnseenSite`, 148 failed before.

**Test.** `test_a_thinned_crowd_is_excused_only_if_it_was_always_there` in `tests/alarms/test_proof.py`.

**Attempts that failed.** Leaving proved outliers out of the count hid a crowd whose edges noise had listed. Allowing for one missing crowd failed when two were missing.
