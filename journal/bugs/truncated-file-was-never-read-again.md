# A file that its logger held open was never read again after a truncation

**Found by** a model testing the feed.

**How it showed.** After logrotate's `copytruncate`, the manual's own example gave no record and no warning.

**Cause.** The logger wrote on at its old offset, so the file began with zeros. They were taken for UTF-32, in which no line ended.

**Fix.** A file's text begins at its first byte that is not zero, and zeros within the text are never taken for part of a letter.

**Cost.** None is known.

**Test.** `test_a_logger_that_writes_on_at_its_old_place_after_a_truncation_is_followed`.

**Attempts that failed.** None.
