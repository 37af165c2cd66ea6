# A rotation or a further header held up a live overload

**Found by** a model testing the feed. It was never released.

**How it showed.** A logger's file was rotated while the feed was down. The overload in the new file of 20 lines paged only once the 110 MB before it had been read, after 28 s. Without the rotation it took 3 s.

**Cause.** A backlog's end went first only if no unread piece could have a header, and a new file always may. The end was also just the last piece, which can have a single line.

**Fix.** The search for headers now notes each one that it finds, as the reader would in its turn (`skim.py`). So the end is read under its own header. It is half a slice long.

**Cost.** A piece with a header is decoded twice. A further header that looks like a record, as behind a cut line, still bars the end.
Reading each piece with a header before its turn would have been shorter, but would leave holes amid a fast logger's rounds.

**Tests.** `test_a_live_overload_goes_before_the_files_that_were_rotated_while_the_feed_was_down`, `test_a_live_overload_goes_before_its_own_backlog_though_that_has_a_further_header` and `test_a_live_overload_goes_before_its_backlog_though_a_few_lines_have_followed_it`.
