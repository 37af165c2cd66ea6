# An outage of all loggers left no gap in the archive

A model testing the feed found it. Refused rounds never reached the book of medians, so a block that had only those did not exist there.

Each now enters it as a round without readings, at about 50 bytes. `test_a_block_whose_rounds_are_all_refused_has_gaps` shows it.
