# Snapshots that overlap take a small mesh past 20% of raw

**Open.**

**Found by** `test_overlapping_snapshots_keep_a_small_bridge_under_a_fifth_of_raw`, which is expected to fail.

**Cause.** A mesh carries one summons at a time. Meanwhile the next snapshot is ordered from each sensor singly.

**What was tried.** Letting the second snapshot wait for a summons of its own passed the test. But a summons takes twelve rounds, so the second could take up to 24, where ten minutes are promised. It was not kept.
