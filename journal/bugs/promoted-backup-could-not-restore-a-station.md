# The backup that was promoted could not restore a station

**Found by** a model testing the operator's tools, on real processes.

**How it showed.** After `promote` onto new names, a station that was restored from the same backup exited with "the log of another cluster".

**The cause.** A station refused any store whose members were all missing from its cluster file.

**The fix.** A backup is let through. It serves nothing until it has caught up, and the others refuse it if it is of another log.

**Test.** `test_a_backup_from_before_a_promotion_to_new_names_restores_one_of_them`.
