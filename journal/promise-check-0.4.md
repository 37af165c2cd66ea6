# The promise check on 0.4, with simulated hosts

Round numbering, the hosts' port client, the desk, placing, alarms and saved events had all been rebuilt. A model that wrote none of
that compared [the promises](../docs/guarantees.md) with [the check](../harness/promises/README.md), widened the check, and ran every row.
It also made the fixes below, which no other model had reviewed when this was written.

**No saved round was wrong or lost, and no confirmed action was lost,** in any record that was judged. Five bugs showed, and were fixed.

## What is promised, and what is judged

| promise | the check |
|---|---|
| Each round names the sensors that it covers | Judged, for saved, pending and now late verdicts |
| The outliers equal a centralized computation | The same |
| A round is saved by the pair, never changes, and comes in order | Judged |
| A round that misses its deadline is `incomplete` or `refused` | Judged; by the wall clock only in real time |
| Steady rounds send under 20% of raw | Judged, by the hosts' own meters |
| Old, empty and damaged disks catch up; failover; revisions; restores; actions; events; the webhook | Judged |
| Every verdict is saved once, as a round or as late; hosts' ticks are the round numbers | **Was not judged.** A cut-off station's verdict could vanish, and a late one could be false. `late.py` now judges both |
| An alarm that is paged ahead has grounds | **Was not judged.** A verdict on its round must now list its sensors. Its delay is still not judged |
| A next download skips and repeats nothing; limits' alarms; battery life; access; upgrades | Not judged with hosts. Tests hold them |

## Runs

All ran on one shared machine of 32 cores, up to five at once. The load is the mean and the peak of the one-minute load average.
Each row is the end of `python -m harness.promises.drive SITE`. The site is `oddspan new bridge --rounds 400 --seed 9101`. `spans` has
`--spans 3 --sensors 2000 --seed 9102`, and for `during_loss` also 30% loss from round 12 to 32.

By an oversight, the runs marked * lacked the compiled radios, so their hosts were slower than an install's.

| scenarios and options | seed | commit | load | rounds | result |
|---|---|---|---|---|---|
| `failover one_host standstill`, in real time * | 9111 | d98a60d | 75, 104 | 33 | **Failed**: rounds were served after 30.1 s and 30.5 s (1) |
| `partitions long_partitions --speed 6` * | 9114 | d98a60d | 84, 104 | 57 | **Failed**: an exact pending round was saved as `incomplete` (2) |
| `revisions lost_revisions --speed 6` * | 9113 | d98a60d | 56, 75 | 67 | **Failed**: a station did not serve its events within 60 s (3). The driver ended there, so the record was not judged |
| `restore --speed 6` * | 9112 | d98a60d | 87, 104 | 17, then 43 | Passed, but see (4) |
| `disks sectors outages runbook hosts --speed 6` * | 9116 | d98a60d | 73, 104 | 230 | Passed |
| `upkeep late_station no_host full_disks new_zeros` * | 9115 | fa3ce64 | 75, 104 | 144 | Passed. At a14d294 it had not started, as that commit lacked `late.py` |
| `outages disks --speed 5 --no-spare` * | 9117 | fa3ce64 | 63, 103 | 90 | Passed |
| `growth gateways restore --speed 6` * | 9118 | fa3ce64 | 68, 104 | 81, then 116 | **Failed**: three added sensors were not covered within 10 rounds (5) |
| `revisions lost_revisions --speed 6`, with fix (3) * | 9113 | 5535011 | 51, 61 | 70 | Passed |
| The four `after_` scenarios, `--speed 6`, on `spans` | 9119 | after 5535011 | 46, 59 | 76 | **Failed**: a lost host cost 1.45% of the others' sensors (6) |
| `during_loss --speed 6`, on `spans` | 9120 | 8c9841a | 33, 38 | 30 | Passed |

The records of `partitions`, `restore` and `disks` at d98a60d were later held against `late.py`, and pass it. No failed run had another breach.

These rows were repeated after the fixes. A row that had failed kept its seed.

| scenarios and options | seed | commit | load | rounds | result |
|---|---|---|---|---|---|
| `failover one_host standstill`, in real time | 9111 | a895321, before its rebase | 37, 57 | 32 | Passed. Its slowest round without a host took 29.5 s. The load was half as high, so this alone does not prove fix (1) |
| `growth gateways restore --speed 6` | 9118 | 8c9841a | 34, 45 | 118, then 156 | Passed, with compiled radios and no fix for (5) |
| `partitions long_partitions --speed 6` | 9114 | b974d56 | 37, 45 | 56 | Passed. No verdict was late, so only the test shows fix (2) |
| `runbook hosts --speed 6` | 9122 | b974d56 | 34, 45 | 104 | Passed |
| `disks sectors --speed 6` | 9124 | b974d56 | 37, 57 | 80 | Passed |
| `upkeep late_station no_host full_disks new_zeros` | 9123 | a0f4e57 | 48, 58 | 134 | Passed |
| `storms storm by_turns storm two_clocks missed_revision without_one`, with real gateways | 9125 | a0f4e57 | 49, 58 | 254 | Passed, with 36 faults and 41 late verdicts |
| `revisions lost_revisions --speed 6` | 9121 | a0f4e57 | 46, 58 | 72 | **Failed**: one request got 500 (7). No other breach. It was not run again after that fix |

`outages`, `--no-spare`, the `after_` scenarios and `during_loss` were not repeated.

After a failure, `storms` had stopped counting refusals in its rule that a verdict is served once. That is sound: another rule forbids two rounds of one name.
It cannot see a lost revision's verdict that is saved twice, but neither can a client tell that from two different ones.

## What failed

1. **A verdict waited for the next plan.** The [last call by the wall clock](bugs/deadline-went-by-lagging-hosts.md) works, but was not the whole cause of 0.3.0's late round.
   A further run of `one_host`, with timers in the desk and stopped early, showed a round that ended at 29.2 s. It left the desk at 29.9 s, as the plan was reviewed first, which took 0.56 s.
   Only a verdict after the last call had been spared that. Now one in the last tenth of a round is, at the price that its new plan goes out a round later.
   That fits the round of 30.5 s, which ended at 29.31 s. It does not explain that of 30.1 s, which ended at the last call: at a load of 50, the remaining 0.6 s were too little.
   An earlier last call was not tried, as the gateways' answers after a repair come at up to 29.3 s. Test: `test_a_verdict_near_the_deadline_does_not_wait_for_the_next_plan`.
2. **The pair gave up a round that the third station had finished.** It lost the hosts between two passes, and saved the round as `incomplete` 10 s later. The exact verdict was kept, but as late.
   Refusals already waited for a gateway or that station, and now such a last round does. Holding it in the desk would have been simpler, but then what it proved would be on no disk.
   Test: `test_a_round_that_a_partition_cut_short_is_saved_as_the_station_with_the_gateway_finished_it`.
3. **Lists of alarms read old revisions' tables again and again,** for their zeros. It looked like load, but all three stations had slowed, and a profile showed the cause.
   It is [an old bug](bugs/events-of-many-revisions-stalled-alarms.md) in a new column.
4. **A lost revision's names stopped work after a restore.** An earlier run at d8ae7dc had got 422 for the next revision. Its files give that refusal at that commit, and no longer do since 781d608.
   But one dead gauge still made every unknown name a possible misspelling. That refused any revision that added a sensor, and ended a host at its next start.
   The check's bridge has no dead gauge, so only new tests show it. A revision is now refused only if its own new sensor has no readings, and a host refuses only new records.
   It had refused those after they were placed, and now does so before. `up` still refuses, and names `ignore` as the cure.
5. **The hosts were starved,** at a load of about 100 during those rounds. Rounds of 5 s took up to 23 s, the hosts' logs call each other too slow, and two rebooted. Seven of the eleven rounds were `refused`. Nothing was changed for it.
6. **A dead gateway took its guests along,** which is a known issue. All 58 sensors lay within 240 m of its span, belonged to the neighbour that had restarted about seven rounds before, and were back after three rounds.
7. **A request met a store that was being set aside.** A station had started with a revision's sector zeroed. It read a round, lacked that round's revision, and answered 500, 13 ms before it logged the store's removal.
   It now answers 503. Test: `test_a_round_whose_revision_cannot_be_read_is_answered_with_503`.

## After the last fixes

Another checker ran four rows once each on b058b07, at a load of 40 to 53, and all passed: `revisions lost_revisions` (seed 9311), `partitions long_partitions` (9312),
`restore` (9313), and the storms of real gateways (9314).

By reading, it found that holding back a round that was cut short could deadlock. With one station dead and an `incomplete` last round, hosts that restarted on a next
download waited for their place. The placing waited for that round, and the round waited for a gateway, because a waiting host's gateways did not count as reached.
They now do. No row was run after that fix.

## After the new transport, the work on scale and the takeover

A model that wrote none of those changes ran each row once, on a fresh seed, at a load of about 40 to 50. **None broke a promise.**
The site is `oddspan new bridge --spans 3 --sensors 500 --rounds 400 --no-baselines --seed 9501`, with `--speed 6 --clients 20`.
For the planned mesh, `[learning]` with `all = true` was added to it. The check cannot judge a site with baselines, as it does not compensate readings.

| run | seed | commit | what it held |
|---|---|---|---|
| `drive failover hosts partitions` | 9511 | f515a22 | 21 faults, 148 rounds and 6,589 confirmed acknowledgements. Saving stopped for at most 1.93 s at the loss of one station |
| `drive middle_host`, planned | 9513 | eb5fffc | 80 rounds. A lost host cost the others 3 sensors, and was whole within 2 rounds of its return |
| `drive after_long_kill`, planned | 9515 | eb5fffc | 31 rounds, with the same cost, and whole within 3 |
| `storms storm by_turns storm two_clocks missed_revision without_one --repeat 2` | 9512 | f515a22 | 77 faults, 298 rounds and 76 late verdicts. Without one station, the others once took 43.7 s to resume, of 120 s allowed |
| `storms storm by_turns storm storm --restore --gateways 3` | 9514 | eb5fffc | 32 faults, 113 rounds and 6 late verdicts |
| `benchmarks.soak --protocol planned` | 951000 to 951052 | f515a22 | 3,008 rounds, with recovery within 13 |
| The same with `--revisions 2 --upsets` | 954000 to 954021 | eb5fffc | 1,241 rounds, with recovery within 38 |
| `benchmarks.replica_faults` | 952000 to 952399 | half on each | 59,096 rounds, with recovery within 2.05 s |
| `benchmarks.wired_faults` | 953000 to 953199 | half on each | 6,752 rounds and 700 late verdicts |

A lost host takes its sensors along, so no run on real processes gave a deputy a mesh to take over. Only the soak switched gateways off.
No run had a crowd of hosts or gateways, so none used the code that serves only those. None was in real time, so no deadline was judged by the wall clock.

## With baselines, snapshots, relays and a feed

A model that wrote none of those features widened the check. **No verdict or fetched value was wrong, and nothing confirmed was lost. Two promises about cost were broken.**

| newly judged | how |
|---|---|
| Verdicts are exact over compensated values, and list all that are beyond a limit | From the site's own files |
| A limit's alarm rises for just the sensors that are due, and only a reset ends it | Which sensors share one is read from the events |
| What is fetched is true, says why a value is lacking, and is kept | The recorder asks for a snapshot and up to two histories every 12 rounds, and audits each station |
| A relay is in no verdict, and its absence alarms | With the rules for coverage and alarms |
| A feed judges each record once | `benchmarks.feed_faults`. Its oracle shared `detect.exact` with the feed, read one station at the end, and never met an outlier. It now has its own distances, the recorder, overloads and the saved values |

`big` is `oddspan new --rounds 400 --seed 9603`. `spans` adds `--spans 3 --sensors 500`, with seed 9601. `relays` is the same with seed 9602, and nine sensors made relays.
All run the planned mesh. The small ones had 10 followers. The load was 28 to 76.

| run | seed | commit | rounds | result |
|---|---|---|---|---|
| `spans one_host runbook --speed 8` | 9611 | d7e6ef09 | 35 | Passed, once the checker knew limits' alarms |
| `spans revisions growth restore --speed 8` | 9613 | 5d33820e | 119, then 170 | Failed two of the new rules (3, 4), and passes their corrected forms |
| `relays middle_host failover --speed 6` | 9621 | 451c1efb | 118 | **Failed** (1, 2) |
| `big failover one_host`, in real time | 9622 | 6dd73eb9 | 23 | **Failed** (1). Its slowest round without a host took 26.2 s |
| `relays partitions outages disks after_kill --speed 6` | 9623 | 3d4d7d7e | 147 | **Failed** (2). Snapshots recovered all 1,491 readings of two refused rounds |
| `relays hosts --speed 8` | 9626 | 782768c4 | 97 | **Failed** (1, 2) |
| `relays one_host runbook --speed 8` | 9628 | 98b494b8 | 35 | Passed |
| The same | 9629 | fc8b4f35 | 35 | Passed. Only this run had the fix for stale mends |
| `storms storm by_turns storm two_clocks missed_revision without_one` | 9625 | 782768c4 | 220 | Passed, with 41 faults and 33 late verdicts |
| `feed_faults`, for 100, 240 and 200 s | 9612, 9624, 9627 | 5d33820e, 3d4d7d7e, 782768c4 | 540 | Passed, with 95 faults and 110 late verdicts. But see (5) |

Saving stopped for at most 1.91 s at the loss of one station.

1. **Three of fourteen returns of a host lost over 1% in a round.** Two cost 156 and 120 of 1,491 sensors, just after the span was back. On the cut mesh of `big`, one cost 63 of 6,000.
   It fits [the tests of hand-backs that failed then](eased-in-0.4.md), but was not traced. The fix for those came later, and [did not cure it](#the-failed-returns-played-again).
2. **Seven of 93 steady rounds sent 20.2% to 23.7% of raw,** each while a snapshot was under way. In one process and without faults, `relays` sends 12%, and a snapshot raises two rounds to 18% and 19%.
   The rule was left as it is, so the check now fails on so small a mesh. `big` had no steady round to judge.
3. An added sensor that had yet to find the clock gave `restarted` as its reason. The manual now says so, and the rule allows it until that sensor is first heard.
4. Sensors that wait to join a limit's active alarm go on waiting while rounds are refused, here for 33. The manual sets no time for that, so the rule now allows it. A long outage does delay that further page.
5. The first run of seed 9612 failed a new rule that was wrong: a feed's snapshot also takes true values from late verdicts. The rule now demands those.

The feed had only eight sensors. No run had a stuck gauge, or timed a whole snapshot of 6,000.

### The failed returns, played again

Another model replayed the three runs that failed (1), once each and side by side, on 212311f8, which has the fix for stale mends. The load was about 30 to 46.
**Both promises are still broken.** No other was.

| run | seed | rounds | result |
|---|---|---|---|
| `relays middle_host failover --speed 6` | 9621 | 118 | **Failed** (1, 2). The pause that had cost 156 sensors now passes, but the kill, which had passed, fails. Its span lacked 20 of 497 sensors in round 49, and then 267 and 266. Two of 40 steady rounds sent 21.0% and 24.0% of raw, during snapshots |
| `relays hosts --speed 8` | 9626 | 97 | **Failed** (1), in the same round as before. The killed host's span lacked one sensor in round 30, and 134 in round 31. Only one round counted as steady |
| `big failover one_host`, in real time | 9622 | 23 | Passed. Its slowest round without a host took 26.1 s |

Both losses follow a reboot of the whole span, begin one round after it is first nearly whole, and cost only its own sensors. The cause was not traced, and no test was added for it.

### A review of the three corrected rules

The model that wrote those rules had also corrected them. Another then read the changes against the code, and against the manual as it stood before.

| rule | was it wrong? | is its replacement as strict as the promise? |
|---|---|---|
| 3, in a94a9804 | **No: it matched the manual, which was widened to fit the firmware.** A sensor marks all rounds before its first reading as `restarted`, and no documented reason fitted one that was still starting. No value was wrong | Nearly. It allows that reason until the sensor is first heard, which can be later than its first reading. A client cannot see the difference |
| 4, in a94a9804 | **It asked more than the manual, but the delay is real.** Rule 3 of `alarms/limits.py` ends the wait after `off_rounds`, but `rules.py` skips limits in a refused round. The alarm is active meanwhile and the page comes later, so no guarantee is broken. The manual now states the delay. Raising it in a refused round would be better | For further sensors, yes: only refused rounds are excused. But both forms give a channel's first alarm at `low` or `high` the same slack, though that is promised at once |
| 5, before db97fc0f | Yes. The manual already said that a feed's snapshots are whole, and the rule forbade late values | Yes. Every value must be true, and in the end each station must have them all |

## The last check, on the one firmware

A model that wrote none of the product's code ran each row, at a load of 18 to 99. It made the two fixes below, which [another model reviewed](#a-review-of-the-last-check).
**No verdict or value was wrong, and nothing confirmed was lost. Three runs failed, and two still would.**

The storms had judged neither a rolling upgrade nor their operators' resets, and now judge both. The printed cost of a lost host had counted gateways and relays, so the 3 sensors above were none.
`relays` is as before, but which nine were relays had not been recorded. They are now the 101st, 251st and 401st of each span. `spans` has seed 9710, and `big` 9711. Meshes had 10 followers.

| run | seed | commit | rounds | result |
|---|---|---|---|---|
| `relays middle_host failover --speed 6` | 9621 | 367b37f0 | 119 | Passed. Its 41 steady rounds sent at most 19.3% of raw |
| `relays hosts --speed 8` | 9626 | 367b37f0 | 97 | Passed. But so did e8101b75, which lacks the fixes, so this replay does not prove them |
| `big failover one_host`, in real time | 9712 | 367b37f0 | 23 | Passed. Its slowest round without a host took 25.4 s |
| `spans revisions growth gateways restore --speed 8` | 9715 | 367b37f0 | 162, then 213 | **Failed** (1, 2). With the fix, only (2) |
| `relays partitions long_partitions outages disks --speed 6` | 9714 | 367b37f0 | 169 | **Failed** (3) |
| `upkeep late_station no_host full_disks new_zeros` | 9713 | 367b37f0 | 134 | **Failed** (4), also with the fix |
| `storms storm by_turns wrong_clocks storm two_clocks missed_revision without_one wrong_clocks --faketime` | 9701 | b5cd6a2f | 246 | Passed |
| `storms rolling storm rolling by_turns rolling --gateways 3 --clients 20` | 9703 | 8369522a | 98 | Passed |
| `storms storm two_clocks storm --upgrade-from` 0.3.0 | 9704 | 8369522a | 103 | Passed |
| `storms storm by_turns rolling storm wrong_clocks --restore --faketime --gateways 3` | 9705 | 8369522a | 177 | Passed |
| `storms wrong_clocks storm --repeat 3 --faketime` | 9707 | 6caefe18 | 228 | Passed |
| `storms rolling storm two_clocks --faketime` | 9708 | 00e4c9ee | 58 | Passed |
| `feed_faults`, for 240 and 100 s | 9702, 9709 | b5cd6a2f, 00e4c9ee | 340 | Passed |
| The same, patched to empty a station's disk 14 times | 9706 | 8369522a | 240 | Passed |

The storms held 187 faults, 104 late verdicts and 299 resets. With a mesh, saving stopped for at most 1.9 s at the loss of one station.

1. **A cut mesh was installed without a schedule.** Retiring a gateway deepened the mesh, so every node was installed afresh. Each host took its own nodes for newcomers to a running mesh,
   and at least 150 of 1,502 sensors lacked in each of the next 32 rounds. One process did not show it, which gave the cause away. The mesh is now whole after four rounds.
   Test: `test_a_mesh_that_is_cut_across_hosts_gets_a_schedule_when_a_revision_installs_it_afresh`.
2. **The rule for snapshots does not know of that reboot.** Every complaint of the repeat is of a `restarted` for a round before it, and was read after it. So the product is right. The rule was replaced afterwards.
3. **Four of 45 steady rounds sent 23% to 25% of raw.** An outage had delayed one snapshot into the next. A snapshot that begins during another's summons is ordered from each sensor singly, which one process shows too.
   Letting it wait for its own summons cured that there, but was too slow for `test_readings_keep_the_baseline_of_their_own_round`. It is a known issue.
4. **Pinned sensors lacked their value in six exact rounds, and in seven of the repeat,** all around outages. One cause is fixed: a value that came by name spared the fetch, and the cap of 400 then dropped it.
   Another is a known issue: the first round after a reboot ends at 25 s, with no time to fetch. The repeat's other six gaps are traced below.

### A review of the last check

A model that wrote none of them read the fixes 16cf6563, d086f71e, 98a4d717 and 7b8ecb3c, and the changed tests of 1166c307 and aae874aa. It found none wrong.
Those tests keep their old assertions and seeds. But the three on a wrong survey have no looser case that passes, so their marks would hide anything worse.

**The rule of (2) was wrong.** The runbook says that a mesh over 6 hops deeper is installed again, and `restarted` covers any reboot since the round.
The checker now counts hops from each revision's own files. It excuses a sensor only if such a revision had begun when the snapshot was first read, and the sensor was not heard under it by the snapshot's round.
Both records of the repeat of seed 9715 were judged again, and pass. The run was not played again, and no other model has reviewed the new rule.
Test: `test_a_revision_explains_a_restart_only_if_it_reinstalled_since`.

**The six gaps of (4) have two causes,** and neither was fixed.

| gaps | the saved rounds | cause |
|---|---|---|
| S165, in rounds 27, 30, 31, 32 and 36 | The standing plan has 266 bytes from round 25 to 36. Three of the five ended after one pass, at 9 s. The others spent their second pass on the verdict | A gateway takes no new plan while it announces a schedule. The station fetches a value only with time for two passes, and this mesh had time for one |
| S384, in round 56 | The host was paused 2 s after the pin was sent. Rounds 54 and 55 are `incomplete`. Round 56 has a plan of their size, and ended at 21 s after two passes | It fits the known issue of a late round on an old plan. It was not played again |

The first has nothing to do with outages, as had been thought. In one process and without a fault, the same site's gateway refused the plan with the pin for as long as it announced a schedule, and no round had time for two passes.
Fetching with the last pass could reopen a verdict, and taking the plan would change what the radios do. So it is a known issue. Test: `test_a_sensor_that_is_pinned_while_a_schedule_is_announced_has_its_values`.

## Not covered

Several machines, power loss, wrong clocks with a mesh, partitions between hosts, a next download, the `after_` scenarios on one gateway, and any commit after those named.
[Real gateways](promise-check-real-gateways.md) were checked apart.
