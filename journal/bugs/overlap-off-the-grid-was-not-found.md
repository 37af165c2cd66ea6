# A download that held the last played record was said to lack it

**Found by.** A model testing the commands as a user.

**How it showed.** A logger recorded every 10 s, and rounds took 30 s. Two of three overlapping downloads were refused with "the file lacks
the last played values". So was the download after an hourly file that ended with a record of 09:40.

**Cause.** Each file's grid is laid from its own first record, and may pass over the played one. And a file's last record goes to the nearest
round, here 10:00, for which the next file has a nearer one.

**Fix.** A bookmark says by how much the file ended before its round. Where the grid does not show the played values, the file is read once
more, for just the time at which they were taken. It goes on with the first round that has a later record.

**Cost.** One more pass over such a file. Two rounds then have the time 10:00, and the step between two downloads may be shorter than the interval.

**What stays.** The record of 09:40 is still dated by its round, as every record is. To leave it out would lose a reading, and would shorten files that logs have placed.

**Tests.** `test_a_fast_logger_s_next_download_goes_on_unasked_wherever_the_files_are_cut`,
`test_a_record_that_ended_a_download_between_rounds_does_not_stand_in_for_the_next`.
