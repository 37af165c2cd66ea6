# One logger's wrong clock cost another's backlog

**Found by** a model testing the feed.

**How it showed.** Of two loggers that published in turn, one was an hour ahead. None of the other's 30 queued records was judged.

**Cause.** A batch was refused whole if 16 evenly spaced lines failed, and every probe hit the same logger.

**Fix.** No line is refused for another's fault. Times that lie ahead are set aside row by row, and any other refused batch is read again in parts.

**Cost.** A file in which every line is refused is now read line by line. Lines that are tried again go after new ones, so they hold up no round.

**Test.** `test_a_logger_whose_clock_is_ahead_costs_another_none_of_its_backlog`.

**Attempts that failed.** None.
