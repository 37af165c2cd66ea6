# A rotated copy called `pier-2.csv` was skipped in silence

**Found by** a model testing the feed.

**How it showed.** Six records were never judged.

**Cause.** Only the first copy was found by its content. Further ones needed one of a few kinds of name.

**Fix.** A file is also a copy if it is named like the one that has the old content. Without that proof it is named in a warning.

**Cost.** None is known.

**Test.** `test_lines_that_were_rotated_away_twice_while_the_feed_was_down_are_found`, `test_another_logger_s_file_is_never_taken_for_a_copy`.

**Attempts that failed.** The first rule for names [took other loggers' files for copies](neighbours-rotated-file-was-judged.md).
