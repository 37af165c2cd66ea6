# A gauge that reported twice a day could never drift

**Found by** a model using the product as an engineer.

**How it showed.** A tiltmeter whose only rule was `drift` stepped by ten times that, and never paged.

**Cause.** A day needed three blocks. A day without its last block was also judged only if a later median came by the next check.

**Fix and cost.** One median is enough, and a check includes each sensor's last day before it. On simulated seasons that finds one gauge fewer of 472.

**Tests.** `test_a_gauge_that_reports_seldom_is_judged_on_each_day_on_which_it_does`.
