# Two wrong zeros, and readings that wait for good (open)

**Found by.** `benchmarks.feed_trials`, on fresh seeds from 4800000.

**How it showed.** On seeds 4800442 and 4801160, one reading was judged under another round's zero. On 4800730, five readings of H7
still waited at the end for a revision that adds it again, and the feed warned of that. All three fail alike on 699f8703.

**Cause.** Not traced. No fix has been tried.

**Tests.** `test_no_reading_is_judged_under_another_round_s_zero` and `test_no_reading_is_left_waiting_for_its_sensor` are expected failures.
