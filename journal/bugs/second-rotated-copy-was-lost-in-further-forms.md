# A second rotated copy was lost without a warning, in further forms

**Found by** a model testing the feed.

**How it showed.** The feed was stopped through two rotations. It missed the file between them if that lay in `2027/01/08` or `08.01.2027`, or was called `20270108_pier.csv`. A link's old file was not found once it was compressed.

**Cause.** A file that the feed has never seen can be known only by its path. The warning of a possible copy went by the same patterns as the reading, so whatever they missed was lost in silence.

**Fix.** The warning no longer depends on names: if a file was rotated while the feed was away, and records of that time are missing, the feed says so. The fed name now counts anywhere in a copy's, and a date anywhere in its folder's path. Letting any number vary through which a link has moved was tried and dropped, as a link that is turned to a replaced logger would then read a third one.

**Cost.** A logger that was itself silent meanwhile gives the same warning. A copy that fits no rule must be given to the feed by its name.

**Test.** `test_records_that_a_rotation_has_hidden_from_an_absent_feed_are_missed_aloud`, `test_lines_that_were_rotated_away_twice_while_the_feed_was_down_are_found`, `test_the_files_that_a_link_has_left_are_found_though_they_are_compressed`.
