# A second restore from one backup refused a mesh's lost rounds

**Found by** a model testing [the fix for a feed](restore-refused-a-feeds-records-of-the-outage.md), on real processes.

**How it showed.** A log was restored, revised, and restored again from the same backup. The hosts were restarted as the runbook says, but the lost rounds were all `refused` instead of being played again.

**The cause.** A station lets hosts that are ahead start only once they have heard of the last loss. It told that by finding their mark among its earlier losses, and the backup had forgotten the first restore.

**The fix.** The clock and the placing of files now have the hosts' own rule: any mark other than that of the log's last loss is out of date.
Revisions are still taken back only for a known earlier mark, or by a leader, since [a wrong guess there forgets a saved one](backup-doubts-a-borrowed-revision.md).

**The cost.** A lone station that knows of one loss but has missed a later one may keep restarted hosts waiting until there is a pair. Their readings wait with them.

**Test.** `test_hosts_that_know_of_a_loss_which_the_backup_has_forgotten_are_outdated_too` and `test_no_file_is_placed_behind_rounds_that_a_restore_has_undone`.
