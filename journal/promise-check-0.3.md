# The promise check on 0.3

A model that wrote none of the product widened [the check](../harness/promises/README.md) and ran it. It now judges what becomes
of pending rounds, times, partitions, a restore from a backup, and revisions that add sensors or change channels or gateways.

**No round was wrong or lost, and no confirmed action was lost.** Two bugs showed, and both were open when this was written:

- A new `zero` that makes a sensor read like others in alarm raises an alarm for it, though it was never listed and has not moved
  (`test_a_new_zero_alone_accuses_no_sensor_that_was_never_listed`).
- A sensor that is retired and then added again cannot be pinned until that revision is in force. The answer says that it is retired.

## Runs

All ran on one busy 32-core machine, up to five at once. Fixes were still landing, so each row names its commit.
The site is `oddspan new bridge --rounds 400`, with 6,000 sensors on three hosts, and 50 followers. Each row is the end of
`python -m harness.promises.drive bridge`.

| scenarios and options | commit | rounds | result |
|---|---|---|---|
| `partitions failover one_host standstill`, in real time | b21e8ab | 39 | Failed on a gap of 19 s in the rounds' times (1). No other breach |
| `disks sectors outages runbook hosts --speed 6` | b21e8ab | 230 | Failed on a new rule that was too strict (2). No other breach |
| `partitions long_partitions --speed 6` | b21e8ab | 57 | Failed, as nothing was confirmed for 19.5 s (1). No other breach |
| The same again | 5a8cbc2 | 56 | Passed |
| `growth gateways restore --speed 6` | b21e8ab | 118, then 149 | Failed on the share of raw in three rounds (3). No other breach |
| `restore --speed 6` | 5a8cbc2, with the change in (3) | 21, then 48 | Passed |
| `revisions lost_revisions --speed 6` | 5a8cbc2 | 72 | **Failed.** The checker disputes 30 of 448 outlier alarms, all of sensors with a new zero |
| `upkeep late_station no_host full_disks new_zeros`, on its own site | 5a8cbc2 | 123 | Passed |

1. The whole machine stood still for 19.4 s, which all four recorders that were running show at the same moment. With that listed as a
   fault, the record in real time passes.
2. A station on an old disk, which had not caught up, listed a round as pending that it had served before. No promise forbids
   that. The rule now forgets what a station served before its restart, and the same record passes.
3. The driver ended the fault before its new clients had read the old rounds, so the rounds in which every node is installed afresh
   counted as steady. They sent up to 119% of raw. The fault now lasts 4 s longer.

After a lost or cut-off leader, saving resumed within 1.7 s, apart from (1).

## Overlapping faults

A tester's own script, which is not in this repository, strikes a cluster of 120 sensors with several faults at once. Meanwhile its
clients revise the site, pin sensors, plan works and acknowledge alarms, and it checks their record.

| command | commit | rounds | faults | revisions | result |
|---|---|---|---|---|---|
| `chaos.py --seed 1 --secs 300` | 77f129d | 308 | 60 | 30 | One complaint, about works that were refused for a retired sensor. Its counts showed the bug with pins |

## Not covered

Several machines, power loss, wrong clocks, partitions between hosts, the planned mesh, and any commit after those named.
