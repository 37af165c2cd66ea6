# Two mended gauges kept their alarms, with false reasons

**Found by** a model testing the new alarm rules.

**How it showed.** A gauge that failed just after a lorry was raised again when it was mended. A hanger that had hidden others before an
upgrade was said to hide sound ones.

**Cause.** The value under the lorry was taken for home. A hider kept its wording wherever it moved.

**Fix and cost.** A value from a crowd that has since gone, with nobody missing, is no home. The value from before the load is used instead.
A hider's own value from before its leap is now kept through the upgrade. Where neither was saved, the home is unknown, and the alarm suggests a reset.

**Test.** `test_a_value_that_was_read_under_a_lorry_is_no_home`, `test_a_hanger_that_has_left_those_that_it_hid_is_not_said_to_hide_sound_ones`
and the tests that follow each, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
