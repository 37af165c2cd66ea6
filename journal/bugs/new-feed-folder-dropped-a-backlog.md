# A feed with a new folder dropped later records for earlier rounds

**Found by** a model testing restores.

**How it showed.** A logger's backlog with an overload was never judged.

**Cause.** Every record before the log's end was passed over.

**Fix.** Only those that the log covers are.

**Cost.** None is known.

**Test.** `test_a_feed_with_a_new_folder_judges_just_what_the_log_lacks_and_among_its_values`.

**Attempts that failed.** None.
