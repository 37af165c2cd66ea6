# A restart while a new folder read the log gave a backlog the latest zero

**Found by** the model that fixed the feed, by reading.

**How it showed.** Late records for the log's early rounds were judged under the latest revision.

**Cause.** A start or a revision dropped the eras that had been read, but the reading went on where it was.

**Fix.** It begins anew.

**Cost.** That part of the log is read twice.

**Test.** `test_a_new_folder_that_is_upset_as_it_reads_the_log_gives_a_backlog_no_new_zero`.
