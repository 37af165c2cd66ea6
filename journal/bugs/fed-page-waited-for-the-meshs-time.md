# A fed page that had gone ahead waited a minute for the mesh's time

**Found by.** A model reading the pager. A new test then met it.

**How it showed.** The log heard of the page a minute late, and `not_saving` stayed open for that long.

**Cause.** A page waits while the log is behind its time, as after a restore. Only the mesh's last round was looked at.

**Fix.** Each page is held against its own side's last round.

**Cost.** None.

**Test.** `test_damage_pages_whichever_record_the_rules_fail_on`.

**Attempts that failed.** None.
