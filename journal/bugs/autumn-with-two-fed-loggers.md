# With two loggers, autumn's first hour landed in the second

**Found by** a model testing the feed.

**How it showed.** 60 rounds lacked a logger, and a slack hanger was listed an hour late.

**Cause.** Loggers with equal headings shared one trail of times, so the change from one file to the other looked like the clock's step.

**Fix.** Each logger has its own trail. Messages in local time are read one by one near a change of the clock.

**Cost.** For six hours around each change, such messages are read more slowly.

**Test.** `test_two_loggers_with_one_header_each_keep_the_hours_of_autumn_apart`.

**Attempts that failed.** At first, messages got their own trail only within the repeated hour. The trials showed that a backlog's first record then had no record before it, and was put into the second hour.
