# A sound new gauge paged as drifting

**Found by** a model testing the new rule for drift.

**How it showed.** A faulty gauge was replaced, and the new one was held against its past. 0.5.0 forgot the past at every new baseline, and so did not have this fault.

**Cause.** The raw values had to step by about as much as the baseline, but they also step by the old gauge's fault.

**Fix and cost.** Any step of over half of the baseline's move, in its direction, counts.

**The second fix.** A gauge that was fitted three days after its revision, or learned without a baseline, still paged. A longer wait after every revision would have excused damage after a recalibration.
But a recalibration brings a baseline nearer to the values. So only one that moves away from them by over `drift` awaits its gauge, for 28 days, and the new past begins with the step.
If a baseline is taken away, a step of over `drift` at that time counts. Recording a replacement in the site's files would be surer, but people who forgot it would be paged as before.

A model then found that the weather could cancel the step of a gauge whose thermometer was dead. The step is now measured against the channel's temperature if that has more days.

**Cost.** Damage is taken for a new gauge if it follows a mistyped zero in its direction, or comes within days of a baseline's removal.

**Tests.** `test_a_sound_gauge_in_place_of_one_that_read_too_high_does_not_drift`, `test_a_new_gauge_does_not_drift_though_it_is_fitted_days_after_its_revision`,
`test_a_new_gauge_that_has_no_baseline_while_it_learns_does_not_drift` and `test_damage_in_the_direction_of_a_recalibration_is_not_taken_for_a_late_gauge`.
