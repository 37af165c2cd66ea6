# A lone record logged a false error about temperatures

**Found by.** A model testing downloads.

**How it showed.** A download of one record was covered in full, but its host logged that sensors lacked temperatures.

**Cause.** The host first reads them before the log has told it how far from the record they may lie.

**Fix.** For a lone record the error is left to the reading that follows, as the file joins the log.

**Cost.** None.

**Test.** `test_a_lone_record_s_temperatures_are_logged_as_lacking_only_by_the_log_s_interval`.

**Attempts that failed.** None.
