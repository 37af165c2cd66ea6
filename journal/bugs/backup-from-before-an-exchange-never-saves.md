# A backup from before an exchange of stations never saved again

**Found by** a model testing the operator's tools, on real processes.

**How it showed.** A backup was made, c was exchanged for d, and all three disks were lost. After the runbook's steps the stations waited for c for ever.
No status named the stations that had lost data, and the second `replace-station` said that no round was lost.

**The cause.** The backup's membership still had c. The tool heard every station of the cluster file, and took that for every station of the log.

**The fix.** A member that does not answer is a doubt like a lost disk. If the operator accepts the loss, the tool shuts that member's disk out, and saves a membership of two
stations that it has heard. The pair then adds the third by its cluster files. The status names lost disks before silent stations. The fix costs nothing.

**Test.** `test_a_backup_from_before_an_exchange_goes_on_with_the_present_stations`.
