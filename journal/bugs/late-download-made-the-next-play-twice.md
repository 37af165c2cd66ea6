# After a late download, the next one played records again

**Found by.** A model testing downloads.

**How it showed.** Records 0 to 3 and 8 to 11 were played, and then the forgotten 4 to 7. The next download, of 10 to 14, had 10 and 11
judged again, with a note of a gap that was none.

**Cause.** Only the last bookmark said how far the log had come.

**Fix.** If an earlier file reached a later time than the bookmark, the records that are about to be played are held against its tally. The
operator is asked if it had any of them. The note of a gap counts that file too.

**Cost.** After a logger's clock is set back, each download is asked about until its times are new. Hosts that have lost their folders know
only the bookmark.

**Test.** `test_records_from_before_a_late_download_are_not_played_again_unasked`.

**Attempts that failed.** None.
