# Weak links that fade take over a fifth of raw, and `check` overstates that

**Found by.** A model reviewing the journal.

**How it showed.** A day of `steel-fades` takes 21.3% of raw. Where links also wander, in rain, a day took 24.9% and gave a life of 1.9
years. On a strip of 400 sensors that takes 20%, `check` predicted 27%.

**Cause.** Fades need escorts, detours and many tries. `check` tries such a site on the installer's wary schedule, as a trusting one does
not bear a cold start.

**Fix.** Open.

**Cost.** None.

**Test.** `test_weak_links_that_fade_stay_under_a_fifth_of_raw` and `test_check_predicts_the_share_of_raw_where_links_fade`, as known
issues.

**Attempts that failed.** None was made.
