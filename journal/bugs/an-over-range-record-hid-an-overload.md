# An over-range record hid an overload

**Found by** a model testing the feed.

**How it showed.** A fast logger wrote `9.9E+37` once amid five records beyond `high_high`. There was no alarm.

**Cause.** That value became the round's highest, or its own record, and only later proved too large to be a reading.

**Fix.** It is made no reading on intake, as a value outside `range` is.

**Test.** `test_a_record_that_is_too_large_to_be_a_reading_hides_no_peak`.
