# An old range blanked readings in a new revision's rounds

**Found by** a model testing the feed.

**How it showed.** A logger's clock was fast, and rounds under a wider range called its 900 no reading.

**Cause.** A value was blanked as it was read, before its round's revision was saved.

**Fix.** The spool keeps such values until their round is judged, and tries them at each revision.

**Cost.** A row for each, for so long.

**Test.** `test_an_old_range_blanks_no_reading_that_came_before_its_round_s_revision`.
