# A slack hanger's alarm cleared while its old anchor could not be placed

**Found by** a model testing the fix for [an old anchor](old-anchor-moved-onto-damage.md).

**How it showed.** A hanger was saved, went unsaved for 130 rounds, and came back among the deck's readings. A later alarm cleared there if a sixth of the channel was
missing, or if a revision had retired more than k other sensors meanwhile.

**Cause.** A value after a long gap counted against the sensor only after 60 more values, and not at all once a revision had moved the crowds.

**Fix and cost.** It counts at once, until the crowds can be matched again. After such a revision they can
[only if it left them in place](large-revision-tore-sound-gauges.md). Otherwise a sound gauge that was saved before it, and then
not for 120 rounds, has two homes, and its next alarm needs a reset unless its channel has one narrow crowd. How often that happens was not measured.

**Test.** `test_an_old_anchor_that_cannot_be_placed_lets_no_alarm_clear`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
