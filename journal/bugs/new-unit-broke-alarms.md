# A new unit raised a known crack again

**Found by** a model testing the alarms.

**How it showed.** After a change from microstrain to mm/m, a crack of severity 3 was raised at 15, and could never
clear.

**Cause.** Steps were converted by the ratio of the resolutions, which holds only within one unit.

**Fix and cost.** A new unit is a label if the threshold reads the same, and a conversion if the threshold keeps its
steps. Otherwise the home is forgotten, and growth counts from the next reading.

**Test.** `test_a_new_unit_is_no_growth_and_keeps_no_alarm_from_clearing` in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
