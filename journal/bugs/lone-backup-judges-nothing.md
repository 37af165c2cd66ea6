# A station that started alone on a backup judged nothing

**Found by** a model testing the stations.

**How it showed.** A station was restored from `oddspan backup`, and started while both others were dead. It sent `not_saving`, but
had no pending rounds and raised no alarm. Some 30 rounds were later saved as `refused`.

**Cause.** `Election.duty` gave no duty to a station that had lost data until it had heard a peer. That was meant for an empty disk,
and a backup has the same mark.

**Fix.** A station that holds any part of the log conducts, as one on an old disk does. It still neither votes nor serves until it has
caught up, and gateways prefer any leader to it.

**Cost.** It drafts a refusal for each round since its backup. So does an emptied station that restarts alone halfway through its copy.

**Test.** `test_a_station_that_starts_alone_on_a_backup_decides_rounds`. Both fault simulations of the stations passed the seeds 710000 to 710499
with every roll-back made one to a backup, most of them cut off. The promise check passed `disks`, `partitions` and `restore`.

**Attempts that failed.** At first [a rejected backup conducted too](rejected-backup-conducted.md). A backup also started hosts that had restarted. If it
lacked a revision, that used up 42 rounds, which were saved as `refused`. It now leaves their time standing until it hears a peer, as before
(`test_a_station_that_is_alone_on_a_backup_starts_no_host`).
