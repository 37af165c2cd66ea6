# A record that was dated ahead came true in a later upload

**Found by** a model testing the feed.

**How it showed.** A logger uploaded its last 30 records again and again. One was held as lying ahead, was later taken from another upload, and took a true record's round.

**Cause.** Each copy of a line was held only against its own arrival.

**Fix.** The spool keeps a digest of each such record, and its repeat in another file counts once. That takes a record of three values or more, as a corrected logger may well repeat fewer by chance, and would lose them. The digest covers the sensors' names, as seed 400099 of the trials had two loggers write the same line.

**Cost.** About 60 bytes for each record that lay ahead.

**Still open.** Smaller records go by their own arrival. For a small one, no rule can be right. A logger that was an hour fast wrote `13:00,H4,400` at noon, and has been corrected.
At 13:00 a new file has that very line. That is a repeat if the logger uploads old lines again, and a true reading if a slack H4 still reads 400. The files are the same, and holding the line would hide the damage.
`test_a_single_reading_that_was_dated_ahead_does_not_come_true_in_a_later_upload` is expected to fail.

**Test.** `test_a_record_that_was_dated_ahead_does_not_come_true_in_a_later_upload`.
