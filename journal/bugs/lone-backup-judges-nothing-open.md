# A station that starts alone on a backup judges nothing

**Found by** a model testing the stations.

**How it shows.** A station is restored from `oddspan backup`, and starts while both others are dead. It sends `not_saving`, but
has no pending rounds and raises no alarm. Some 30 rounds were later saved as `refused`. fa658dd does the same. The manual promises
that the survivor keeps detecting.

**Cause.** `Election.duty` gives no duty to a station that has lost data until it has heard a peer. That is meant for an empty disk,
which would refuse every round since the first. A backup has the same mark.

**Open.** A trial also gave the duty to a station that holds any saved round. It passed `tests/log`, and on real processes the station
judged and paged, and its verdicts were saved. It has not been through the soak or the promise check. Such a station drafts a refusal for
each round since its backup, as does one on an old disk, and so would an emptied one that is restarted halfway through its copy.

**Test.** `test_a_station_that_starts_alone_on_a_backup_decides_rounds`, a known issue.
