# Unread lines of a compressed rotation were lost

**Found by** a model testing the feed.

**How it showed.** Six records were never judged.

**Cause.** Compressed copies were not read.

**Fix.** A `.gz`, `.bz2` or `.xz` is unpacked, and a cursor follows its content into it.

**Cost.** The feed's folder needs room for one unpacked copy.

**Test.** `test_lines_that_were_rotated_away_twice_while_the_feed_was_down_are_found`.

**Attempts that failed.** None.
