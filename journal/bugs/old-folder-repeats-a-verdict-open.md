# An old feed folder repeats a verdict after a restore (open)

**Found by.** The feed's generator, on one of 2,000 fresh seeds.

**How it showed.** On seed 3501905, the stations are restored, and the feed judges the lost rounds again. Its folder is then replaced by an older copy.
It saves a late verdict on round 7 that covers just the readings which that round had, and names one sensor fewer under `no_reading`.

**Cause.** Not traced.

**Fix.** None yet.

**Cost.** None.

**Test.** `test_an_old_folder_repeats_no_verdict_after_a_restore` is a known issue.

**Attempts that failed.** None has been made.
