# A drift alarm that was reset rose again

**Found by** a model reviewing the code.

**How it showed.** Beside a mesh that played last year's file, a fed hanger's alarm rose after each reset.

**Cause.** The reset was dated by the mesh's last round, so the hanger's past began a year too early.

**Fix and cost.** Each side's sensors have their own alarm, which that side's tracker follows and dates. One day's drifts on both sides give two alarms. A reset that 0.5.0 saved counts as no earlier than its alarm.

**Tests.** `test_a_reset_starts_each_sensors_past_afresh_at_the_time_of_its_own_side`.
