# Taking the threshold out cleared a hidden alarm as if it were mended

**Found by** a model testing the stations.

**How it showed.** A slack hanger was hidden among the deck. A revision left only `top`, and was undone 20 rounds later. The alarm had cleared with no reason.

**Cause.** Any sensor in a channel with no threshold was let off.

**Fix and cost.** A sensor that was away stays so, and its home is held as in an outage. If the threshold is gone for good, such an alarm needs a reset.
A threshold so large that the value is within 1.5 d of home still clears it, with that reason.

**Test.** `test_a_hidden_alarm_outlasts_a_spell_without_a_threshold`, in `tests/alarms/test_many_revisions.py`. No attempt failed.
