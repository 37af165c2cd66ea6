# Weak links that fade take over a fifth of raw

**Found by.** A model reviewing the journal.

**How it showed.** A day of `steel-fades` takes 21.3% of raw. Where links also wander, in rain, a day took 24.9% and gave a life of 1.9
years.

**Cause.** Fades need escorts, detours and many tries. These are points of raw in rounds 40 to 119 of the test's strip, at the same mean loss. Neither run lost a reading or needed a further pass.

| | short bursts | fades of 5 s |
|---|---|---|
| Cells and their confirmations | 8.9 | 9.2 |
| Backups | 0.1 | 2.9 |
| The fallback | 0.1 | 0.8 |
| The standing pass | 2.3 | 4.4 |
| The final call | 1.2 | 1.9 |
| Detours | 0.2 | 5.4 |
| All | 12.7 | 24.6 |
| Of that, frames that asked for an acknowledgement and got none | 0.8 | 6.8 |

Two more seeds took 25.1 and 25.4%. No part showed a defect, such as a plan, a route or a census that is sent over and over: the downlink takes under 0.05 points.
A fade outlasts every retry, so the same bytes must go round it over several hops. Those other ways make 8.7 of the 11.9 further points, and alone take the site past a fifth.

**Fix.** Open.

**Cost.** None.

**Test.** `test_weak_links_that_fade_stay_under_a_fifth_of_raw`, as a known issue.

**Attempts that failed.** A stuck message took its detours after one failed start in place of three: 24.7 and 25.2% on two seeds, against 24.6 and 25.1%.
After six it was 24.9 and 25.0%. What the direct tries save, the detours cost.
