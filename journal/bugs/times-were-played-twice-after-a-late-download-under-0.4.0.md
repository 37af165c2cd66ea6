# Times were played twice after a late download under 0.4.0

**Found by.** A model testing downloads.

**How it showed.** 0.4.0 played hours 0 to 9, 20 to 29, and then 10 to 19. After the upgrade, a download of 0 to 39 played 20 to 29 again.

**Cause.** Only a tally was asked for played times, and 0.4.0 kept none.

**Fix.** Without a tally, the bookmarks of 0.4.0's last rounds give them, and the first tally keeps them.

**Cost.** There is one more question in that case.

**Test.** `test_times_that_an_earlier_release_played_before_a_late_download_are_not_played_again`.

**Still open.** It is not asked about if the first file after the upgrade is 0.4.0's last, grown or not. Asking there was tried and taken out: a host can join
such a file before the leader has sent those bookmarks, so it could pass the operator's answer by.
