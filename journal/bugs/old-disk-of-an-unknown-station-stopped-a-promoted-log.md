# The old disk of a station that a backup never knew stopped the promoted log

**Found by** a model testing the operator's tools, on real processes.

**How it showed.** d was added after a backup. The site was lost, the backup was promoted for e and f, and d joined them on its old folder. They took d's membership of the given-up past
for their own, and never saved again.

**The cause.** `promote` shuts out disks by name, and the backup did not know d's. The check for rounds beyond an accepted loss looked only at backups and copies.

**The fix.** That check now holds for every station that is no voter, so d is told that it must be emptied. And a station takes a membership from a peer only if its own note in that place does not say otherwise.

**What failed.** Checking every disk. Two survivors may rightly save on before the replacement starts, and were then told to empty theirs.

**Tests.** `test_the_disk_of_a_station_that_the_promoted_backup_never_knew_is_shut_out_too` and `test_no_membership_is_taken_from_a_station_with_another_past`.
