# The promise check on 0.3

A model that wrote none of the product widened [the check](../harness/promises/README.md) and ran it. It now judges what becomes
of pending rounds, times, partitions, a restore from a backup, and revisions that add sensors or change channels or gateways.

**No saved round was wrong or lost, and no confirmed action was lost.** Three bugs showed:

- Fixed: a station on an old disk [listed saved rounds as pending](bugs/old-disk-listed-saved-rounds-as-pending.md) before it had caught up.
- Fixed: a new `zero` that made a sensor read like others in alarm raised an alarm for it.
- Fixed: a sensor that was retired and then added again could not be pinned until that revision was in force.

## Runs

All ran on one busy 32-core machine, up to five at once. Fixes were still landing, so each row names its commit.
The site is `oddspan new bridge --rounds 400`, with 6,000 sensors on three hosts, and 50 followers. Each row is the end of
`python -m harness.promises.drive bridge`.

| scenarios and options | commit | rounds | result |
|---|---|---|---|
| `partitions failover one_host standstill`, in real time | b21e8ab | 39 | Failed on a gap of 19 s in the rounds' times (1). No other breach |
| `disks sectors outages runbook hosts --speed 6` | b21e8ab | 230 | **Failed** on the old disk's pending rounds (2). No other breach |
| `partitions long_partitions --speed 6` | b21e8ab | 57 | Failed, as nothing was confirmed for 19.5 s (1). No other breach |
| The same again | 5a8cbc2 | 56 | Passed |
| `growth gateways restore --speed 6` | b21e8ab | 118, then 149 | Failed on the share of raw in three rounds (3). No other breach |
| `restore --speed 6` | 5a8cbc2, with the change in (3) | 21, then 48 | Passed |
| `revisions lost_revisions --speed 6` | 5a8cbc2 | 72 | **Failed.** The checker disputes 30 of 448 outlier alarms, all of sensors with a new zero |
| `upkeep late_station no_host full_disks new_zeros`, on its own site | 5a8cbc2 | 123 | Passed |

Another model repeated the check after most of the fixes, running each row once:

| scenarios and options | commit | rounds | result |
|---|---|---|---|
| `revisions lost_revisions --speed 6` | f491f17 | 76 | Passed |
| `upkeep late_station no_host full_disks new_zeros` | f491f17 | 134 | Passed |
| `partitions long_partitions --speed 6` | f491f17 | 56 | Passed |
| `restore --speed 6` | f491f17 | 23, then 52 | Passed |
| `disks sectors outages --speed 6` | f491f17 | 136 | **Failed** on the old disk's pending rounds (2), and on a fault of the recorder (4). No other breach |
| `growth gateways restore --speed 6` | 204843e | 119, then 169 | Passed |
| `runbook hosts --speed 6` | 204843e | 104 | Passed |
| `outages --speed 6`, with the change in (4) | 16c8d1e | 68 | Passed |

It was run once more after the fixes for old disks and heals:

| scenarios and options | commit | rounds | result |
|---|---|---|---|
| `disks sectors outages --speed 6` | 5feac19 | 144 | Passed |
| `partitions long_partitions --speed 6` | 5feac19 | 65 | Passed |
| `restore --speed 6` | 5feac19 | 58 at the end | Passed |

And after the fixes for lone stations and two clocks, by the model that merged them:

| scenarios and options | commit | result |
|---|---|---|
| `restore --speed 6` | 54f6692 | **Failed**: pending verdicts under a lost revision. 58cd4b1 was undone for that |
| `disks partitions restore lost_revisions` | between 52b76d5 and d2297f9 | **Failed** on the share of raw in three rounds after the restore. As in (3), clients were still reading old rounds. The checker is unchanged |
| `partitions long_partitions --speed 6` | 950af64 | **Failed**: with the leader cut from the hosts, two rounds of 5 s were not exact, where one is allowed. The machine was busy. A short cut [did that](bugs/leader-without-gateways-gives-way-late.md) in later trials too. No other breach |
| `restore --speed 6` | 950af64 | Passed |
| `revisions lost_revisions --speed 6` | 950af64 | **Failed**: one station's last page of events [timed out](bugs/events-of-many-revisions-stalled-alarms.md) |

And after the fixes for short cuts, kept revisions and next downloads, by the model that merged them. The machine had up to three times as much work as cores:

| scenarios and options | commit | rounds | result |
|---|---|---|---|
| `revisions lost_revisions --speed 6` | e6948e0 | 81 | Passed |
| `partitions long_partitions --speed 6` | e6948e0 | 56 | Passed |
| `growth gateways --speed 6` | e6948e0 | 106 | Passed |
| `runbook hosts restore --speed 6` | ffc2258 | 58, then 111 | Passed |
| `upkeep late_station no_host full_disks new_zeros` | ffc2258 | 174 | Passed |
| `disks sectors outages --speed 6` | ffc2258 | 129 | **Failed**, as nothing was confirmed for 5.3 s after the first kill (5). No other breach |
| The same, by another model, with the change in (5) | e28d17a | 151 | Passed |

And after the fixes for power cuts, cascades and revisions that add up, by the model that merged them:

| scenarios and options | commit | rounds | result |
|---|---|---|---|
| `revisions lost_revisions --speed 6` | 31a7ed7, and 289c192 | 77, and 80 | Passed |
| `growth gateways --speed 6` | 31a7ed7 | 101 | Passed |
| `runbook hosts restore --speed 6` | 31a7ed7 | 118, then 172 | Passed |
| `disks sectors outages --speed 6` | 31a7ed7 | 143 | Passed |
| `partitions long_partitions --speed 6` | 31a7ed7 | 56 | **Failed** on repeated deliveries (6). No other breach |
| `upkeep late_station no_host full_disks new_zeros` | 31a7ed7 | 144 | **Failed** on [an alarm that stands after its repair](bugs/first-listed-in-an-outage.md), now a known issue. No other breach |
| `failover one_host standstill`, in real time | 289c192 | 33 | **Failed**: one round was served after 31.5 s (7). No other breach |

The runs with `revisions` or `restore` had no steady round, so their share of raw was not judged.

1. The whole machine stood still for 19.4 s, which all four recorders that were running show at the same moment. With that listed as a
   fault, the record in real time passes.
2. A station on an old disk, which had not caught up, listed a round as pending that it had served before. The rule was then eased to
   forget what a station served before its restart. That hid a bug, so it is as strict as at first again. The records of f491f17 and
   204843e were made under the eased rule and judged again by the strict one, which only `disks` fails.
3. The driver ended the fault before its new clients had read the old rounds, so the rounds in which every node is installed afresh
   counted as steady. They sent up to 119% of raw. The fault now lasts 4 s longer.
4. A lone survivor seemed to show no pending round. The recorder had not asked in those 20 s, as its reader was waiting for other answers.
   The station's status counted five, and all were saved as `complete`. Pending rounds now have a poll of their own.
5. The hosts lagged, so the kill came before the first alarm, and the recorder had nothing to acknowledge for 4.6 s. Its first action was
   confirmed 0.7 s after it was sent. The driver waited for a time there. It [now waits for an acknowledgement too](bugs/promise-check-went-by-the-clock.md).
6. Two lone stations sent a backlog of 125 deliveries, which came again after the heal. The manual allows that, and the checker did not. It now excuses one copy for each
   station that cannot save, and the same record passes. Another model judged that, and tightened a first version of the rule. After any unsaved delivery the checker
   still forgives one repeat of every earlier one, which is more than the manual does.
7. While a host was paused, one round stayed in doubt until 29.4 s, and was served 2 s later. The next lagged as much, and the machine was busy. That is the likely cause,
   but was not shown. The row was not run again. The cause was [found later](bugs/deadline-went-by-lagging-hosts.md).

After a lost or cut-off leader, saving resumed within 1.8 s, apart from (1).

## Overlapping faults

A tester's own script, which is not in this repository, strikes a cluster of 120 sensors with several faults at once. Meanwhile its
clients revise the site, pin sensors, plan works and acknowledge alarms, and it checks their record.

| command | commit | rounds | faults | revisions | result |
|---|---|---|---|---|---|
| `chaos.py --seed 1 --secs 300` | 77f129d | 308 | 60 | 30 | One complaint, about works that were refused for a retired sensor. Its counts showed the bug with pins |
| `chaos.py --seed 1801 --secs 240` | 5feac19 | 233 | 55 | 21 | Passed |
| `chaos.py --seed 4802 --secs 240` | 289c192 | 242 | 41 | 29 | One complaint, about works that were rightly refused for a retired sensor |

Seeds 1701 and 1702, for 300 s each at 2f29d3b, failed no client's check. In the second, the last `verify` still found damage that the
script had done 37 s before. Whether the scrub would have mended it was not confirmed.

Seed 2701 passes at 950af64, and 4801 at 31a7ed7. Another model ran its own version of that script with real gateways, on three seeds at 686ad39 and three at f07d06c.
It saw no broken promise in 459 faults, 1,229 rounds, 468 pending verdicts, 161 revisions and 5,398 confirmed actions.

The 86 scripts with which testers showed the bugs of 0.2.0 all pass at 289c192. At 31a7ed7 two had failed: one on a new rule for crowds, and one on
[an older bug](bugs/old-answers-turned-time-back.md) that its timing had hidden. Both are fixed.

## Not covered

Several machines, power loss, wrong clocks, partitions between hosts, the planned mesh, and any commit after those named.
