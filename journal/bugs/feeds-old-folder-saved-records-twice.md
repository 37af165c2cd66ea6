# A feed that came back with an old folder saved its records again

**Found by** a model testing restores.

**How it showed.** The feed's machine was put back to a snapshot, over 1,000 rounds before its logger's present file. Each record of that file became a second round, and damage that had been reset paged again.

**Cause.** The feed read the log only with a new folder or after a restore.

**Fix.** It also does so whenever a station's last round is one that it neither made nor read.

**Cost.** Such a feed waits for a leader, as one with a new folder does.

**Test.** `test_an_old_copy_of_the_folder_judges_no_record_again`.
