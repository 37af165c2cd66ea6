# Dropping held lines took another sensor's

**Found by** a model testing the feed.

**How it showed.** `oddspan held` named only H999, and `--drop` deleted H9's 40 lines too.

**Cause.** Entries were grouped by their cause without its digits.

**Fix.** Each held piece keeps the names that its cause is about. An entry is of one file or topic and one set of names, and shows them. Lines that came together stay one piece, since a message of many strangers would otherwise be stored once for each.

**Cost.** The ids have changed, and there may be more of them.

**Test.** `test_the_held_lines_of_like_sensors_and_files_are_listed_and_dropped_apart`.
