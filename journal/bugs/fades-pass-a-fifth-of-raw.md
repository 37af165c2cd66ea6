# Weak links that fade take over a fifth of raw

**Found by.** A model reviewing the journal.

**How it showed.** A day of `steel-fades` takes 21.3% of raw. Where links also wander, in rain, a day took 24.9% and gave a life of 1.9
years.

**Cause.** Fades need escorts, detours and many tries.

**Fix.** Open.

**Cost.** None.

**Test.** `test_weak_links_that_fade_stay_under_a_fifth_of_raw`, as a known issue.

**Attempts that failed.** None was made.
