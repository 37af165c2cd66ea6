# One deeply nested message ended the feed at every start

**Found by** a model that checked the code against its libraries' manuals.

**How it showed.** It ended with `RecursionError`, and the message stayed at the head of the spool.

**Cause.** Only foreseen errors were caught.

**Fix.** Any error but the spool's own holds just the line or message that raised it.

**Cost.** None is known.

**Test.** `test_no_depth_of_json_ends_the_feed`, `test_an_error_that_nobody_foresaw_holds_only_its_line`.

**Attempts that failed.** None.
