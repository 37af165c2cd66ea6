# A feed with `--from` and a new folder saved its whole history again

**Found by** a model testing restores.

**How it showed.** Each record became a second round, and a mended fault alarmed again.

**Cause.** One time stood both for `--from` and for the log's end.

**Fix.** A new folder [reads what the log covers](../feed-accounting.md), and goes on with the log's clock.

**Cost.** The feed judges nothing while it reads.

**Test.** `test_a_new_folder_judges_just_what_the_log_lacks`.

**Attempts that failed.** None.
