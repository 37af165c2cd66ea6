# After an upgrade, a sound logger's backlog raised damage that had been reset

**Found by** a model testing the operator's tools.

**How it showed.** A backlog reached back before the last checkpoint of 0.4.0. Its late verdicts listed another logger's old damage again, which raised two new alarms.

**Cause.** That checkpoint does not say what its rounds had read, so every reading in such a verdict counted as new.

**Fix.** If the rules know of no verdict on a late one's instant, they look up its round in the log, by its time and its name.

**Cost.** About 25 reads of the log for each such verdict. Those earlier rounds' listings do not add to a count that the backlog begins. What only a late verdict of 0.4.0 had read can still count twice.

**Test.** `test_a_backlog_from_before_the_last_release_s_checkpoint_raises_only_what_its_rounds_lacked`.
