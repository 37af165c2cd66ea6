# A misdated file stopped every later download

**Found by.** A model testing downloads.

**How it showed.** 0.4.0 played a file that was dated a year ahead. After the upgrade each sound download was asked about. A host that had lost its folder did the same.

**Cause.** The first tally kept only the last played time, and took all before it for played.

**Fix.** It keeps the times that the log's bookmarks show. A download is asked about only if it reaches one of them.

**Cost.** The tally holds up to 2,000 more pairs of times. The case below was asked about under the old rule, and no longer is.

**Test.** `test_a_misdated_file_without_a_tally_stops_no_later_download`.

**Still open.** Nothing is known of the files before the oldest of those bookmarks. After a late download, one that overlaps only those files plays their times again:
`test_times_before_the_last_file_of_a_lost_tally_are_asked_about_after_a_late_download`. A fix would have to search the whole log.
