# Damage just after a reset had no event

**Found by** a model testing the stations.

**How it showed.** A hanger went slack seven rounds after a reset. Its alarm stood, acknowledged, and nobody was paged.

**Cause.** The reset kept the alarm's size, which the repair itself had doubled.

**Fix and cost.** A reset leaves a size of at most 2 d. An alarm that is then raised again can have a lower severity than before.

**Test.** `test_damage_just_after_a_reset_is_raised_however_large_the_alarm_had_grown`, in `tests/alarms/test_many_revisions.py`. No attempt failed.
