# A new zero delayed a fast logger's overload

**Found by** a model testing the latest fixes to the feed.

**How it showed.** For up to half a round after a new zero, an overload paged a minute late, and each record gave a late verdict with false outliers. Records from just before a new zero were judged under it, and paged `low_low`.

**Cause.** A record that went by another revision than its round's own record became a rival, which waits and is compared with old readings. Extremes that were already stored stayed, though a record of the new gauge took the round.

**Fix.** The furthest of such records are kept with their times, and `feed/far_peaks.py` gives a verdict of peaks on them under their own revision. If a round's record gives way to one of another revision, the stored extremes go there too.

**What failed.** I first restated each record under the baseline of the round's own, which needed no table. The trials refused that in 37 of 150 seeds: a verdict's value and its revision's zero no longer added up to what was logged.

**Cost.** The spool has one more table. A record that no revision takes yet is still a rival.

**Test.** `test_a_fast_logger_s_overload_beside_a_new_zero_is_judged_at_once`, `test_a_fast_logger_s_sound_records_give_no_peak_under_a_new_zero`.
