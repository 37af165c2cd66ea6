# Drifts beyond 10,000 sensors were dropped

**Found by** a model testing the limits.

**How it showed.** 12,001 sensors drifted for a week and returned. The alarms named 10,000.

**Cause.** A check kept what fits in a note, and marked its days as checked.

**Fix and cost.** Such a check is partial, and the same days are checked again. One day's sensors may then have several alarms.

**Tests.** `test_more_drifts_than_fit_in_a_check_all_rise_though_they_are_over`, `test_a_check_whose_drifts_raise_nothing_is_not_made_for_ever`.
