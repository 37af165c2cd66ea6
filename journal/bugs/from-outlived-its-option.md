# A mistyped `--from` went on dropping records after it was taken out

**Found by** a model that tried to break the feed's redesign.

**How it showed.** No record was judged, with no warning.

**Cause.** The spool kept its time.

**Fix.** It counts only while it is given, and the status tells of one that lies ahead. A time that 0.4.0 has stored stays until another `--from` is given. It has no known cost, and no attempt failed.

**Test.** `test_a_from_that_lies_ahead_is_told_and_ends_with_its_option`.
