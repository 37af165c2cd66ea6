# The audit of 0.5

## The problem

[The promise check](promise-check.md) had grown with the product. Its rules for outliers restate the product's, some of them were adapted after a failure,
and no run had all of this release's parts at once: two sides, the archive, changes of membership and the copy. A model that wrote none of oddspan
therefore listed the promises from the manual, and wrote [a second checker](../harness/audit/README.md). It shares only the proxies with the first.

| option | why or why not |
|---|---|
| Add scenarios to the promise check | Least work, but it would inherit the rules that were in doubt |
| Copy all the manual's alarm rules again | A second copy of subtle rules finds differences of reading more often than faults |
| **Plain damage, and short rules** | Chosen. Members leap far, leap again and are mended, so rules 1 to 3 take 20 lines. Subtle damage stays with `benchmarks.late_alarms` |

The same model made the fixes below. No other has reviewed them.

## What was found

**No saved round, value or median was wrong or lost, and no confirmed action was lost or saved twice,** in any run. Four faults showed.

1. **A false page for every sensor after a partition.** A station was cut off for 17 rounds, and the hosts reached it 4 ms before the other stations did.
   It refused the rounds that it had missed, and paged all 200 sensors as unreached. That id then became a saved alarm, though every round was complete.
   Only a restart had excused such refusals. A round that is refused over a round after its end, with nothing heard, now has a reason of its own, and raises nothing while it is pending.
   Telling those rounds by `decided_slot` failed, as a gateway that is up but silent gives the same slot. The episode `gateways_return_first` shows the fault at d575c760, and not at 6d69c9f5.
   Test: `test_a_station_that_was_cut_off_pages_no_absence_for_the_rounds_that_passed_unseen`.
2. **A slow logger's history made each verdict slower.** Its late verdicts lack all other sensors, and each added a run to their resting tracks, which nothing shortened.
   Stations took 30 to 60 s to serve alarms after a restart, a page took 56 s, and two runs were given up when a promoted cluster took over 180 s.
   Resting tracks are now shortened like the others, and their gaps are read off directly. Together those took one log of 1,263 verdicts from 25.2 s of CPU to 5.7 s, with the same 329 events. They were not timed apart.
   Test: `test_a_slow_loggers_long_history_leaves_the_other_sensors_short_tracks`.
3. **Fed rounds never made a checkpoint due.** This was found by reading, on the trail of the last. With fed rounds of 2 s beside a mesh of 30 s, a start without a snapshot would judge up to 43,200 of them again,
   and any number while the mesh is down. Every verdict now counts. Test: `test_a_start_without_a_snapshot_judges_few_fed_rounds_though_the_mesh_has_made_none`.
4. **A sound copy said for ever that rounds had stopped,** in its status and metrics, as no gateway connects to it. Test: `test_a_running_mesh_gains_a_feed_whose_rounds_outlast_the_site_and_then_takes_its_channel`.

Two things were left as they are, and the manual now says so.

- In the run of seed 77, 53 rounds of 5 s were served up to 0.3 s before their own time. Sound rounds are served about 2.2 s after it, so those times were about 2.5 s late.
  It began in round 62, during the episode `pair_loses_one`, and came and went until round 175. The hosts seem to have run ahead of the rounds' calendar, but that was not traced. No verdict or value was wrong.
- A copy that runs on out of reach while a loss is accepted still serves the rounds that were given up, until it is emptied. Its status says so, and its alarms are stale. It may be their only holder.
- If a pair restarts before it has saved a round without the third station, it waits for that station as for any other. Once, a mesh's rounds stayed pending for 26 s, until the station returned.

## The runs

Each ran once, on one machine of 32 cores at a load of 65 to 100, where a process took up to 18 s to start. A failover is the time from a lone station's fault until a write that was sent after it is confirmed.

| kind | seed | commit | faults | verdicts | events | worst failover | worst page | result |
|---|---|---|---|---|---|---|---|---|
| both, 31 min | 11 | d575c760 | 124 | 2,342 | 2,577 | 2.3 s | 24.5 s | Its first part passed. **Given up** after the promotion (fault 2) |
| both, 7 min, midnight, faults of the feed | 31 | d575c760 | 12 | 1,330 | 447 |  | 55.9 s | The same |
| dated, 22 min | 21 | d575c760 | 107 | 780 | 1,777 | 2.0 s |  | **Failed**: one false page (fault 1) |
| feed, 9 min, from 1ce651b1 | 12 | d575c760 | 16 | 280 | 1,060 | 1.8 s | 11.2 s | Passed. All 73 rounds of the upgrade were complete, with 10 active alarms, of which 5 acknowledged and 1 shelved |
| mesh, 9 min, from 1ce651b1 | 22 | d575c760 | 32 | 108 | 816 | 1.6 s | 11.2 s | Passed. The upgrade's rounds lacked only sensors with a new zero |
| both, 23 min, midnight | 13 | 6cd2905c | 80 | 1,991 | 1,607 | 3.9 s | 36.6 s | Passed |
| dated, 12 min | 62 | 8f4e5f61 | 49 | 395 | 799 | 3.2 s |  | Passed |
| feed, 9 min, from 1ce651b1 | 63 | 8f4e5f61 | 11 | 277 | 939 | 1.7 s | 14.8 s | Passed, once a page by 0.4.1 was excused ([below](#where-the-rules-were-wrong)) |
| both, 2 min, chosen episodes | 61 | 8f4e5f61 | 9 | 1,094 | 179 |  | 11.9 s | Passed |
| feed, 6 min, from 1ce651b1 | 78 | 3e0ab260 | 12 | 244 | 866 | 2.0 s | 6.7 s | Passed |
| both, 15 min | 77 | 3e0ab260 | 65 | 1,753 | 1,688 | 3.1 s | 23.2 s | **Failed** one rule of 26: rounds' times lay ahead |

One more, of both sides at 8f4e5f61 with seed 61 and midnight, was **given up** after six minutes, in an [exchange](#where-the-rules-were-wrong).

A run's sensors are few, so it says nothing of the radio or of scale. The block of four hours seldom ends during a run. So the runs marked *midnight* had a library
preloaded that moved the wall clock of every process, and the live loggers' block and day ended amid the faults.

## Each promise

These are the sums of those runs, up to the loss of the site.

| promise | cases | broken |
|---|---|---|
| Every verdict names its sensors and equals the centralized one | 9,084 |  |
| Every saved value is true | 844,528 |  |
| Every record of a logger is judged and served once | 285,015 |  |
| Every median is true | 120,421 |  |
| Every block that is due has a median or a founded gap | 123,320 |  |
| All stations and the copy end alike and verify | 315 |  |
| What was served never changes | 182,243 |  |
| Lists and streams are in order without gaps | 45,293 |  |
| An answer is current or marked as stale | 6,528 |  |
| No request gets an undocumented error | 91,086 |  |
| A verdict that reached a disk is saved | 394 |  |
| Times are true | 24,666 |  |
| A confirmed action is saved once and a refused one never | 8,611 |  |
| An action covers only what its operator saw | 796 |  |
| Of rival revisions one is saved and the other is told | 174 |  |
| The webhook gets every event in order | 20,298 |  |
| Alertmanager fires for just the new alarms | 124 |  |
| Saving resumes within five seconds of losing one station | 54 |  |
| Damage pages when it begins or grows and not while it is unchanged | 1,600 |  |
| An alarm can be reset once its sensor has been sound | 1,600 |  |
| Only a reset ends an alarm about a reading | 1,314 |  |
| A shelf or an acknowledgement lasts as long as it should | 507 |  |
| A limit raises its alarm and is kept as an exceedance | 290 |  |
| An absence raises an alarm and nothing else does | 2,023 | 199 |
| Drift rises on its day | 112 |  |
| New damage is paged within a minute whatever fails | 379 |  |

## Whether the rules can fail

Each report ends by planting a fault in the record for every rule that has cases. One plant fell on a verdict that a lost disk excused, and now falls on all. Four bugs were also planted in an installed copy, for a run of two minutes.

| planted bug | breaches |
|---|---|
| A median is its block's first reading | 9,235 of 9,599 medians |
| `Idempotency-Key` is ignored | 87 of 241 actions |
| A station denies a round without asking the others | 10 of 358 answers |
| The webhook takes 500 for success | The first lost delivery |

A first try at the third removed a check that the list of rounds does not use, and so changed no answer.

## Where the rules were wrong

These changed after a run had failed. Each breach was traced first.

| the rule had | but |
|---|---|
| Taken any rise just after any `unshelved` for a repeat, and matched what an operator saw by its time | The list shows the end of a shelf as the last rise, by its round |
| Forbidden any page at an unchanged or mended value | 0.4.1 pages when only the distance grows, and at the end of some spells. That is excused only while a station of 0.4.1 leads |
| Ended a shelf when its alarm cleared | A shared alarm keeps its shelf |
| Allowed a `restarted` gap only beside a round that lacked the sensor | A host's crash also costs the block of its last rounds, as the manual says |
| Demanded a mesh's medians after the loss of the site | A mesh does not send again what the lost stations had confirmed. The runbook now says so |

The episode `exchange` expected the stations to recover by themselves. But if one restarts before the change is saved, the two wait for the one that has gone, as [the manual](../docs/replication.md#membership) says of any
second fault within the minute. That ended one run, before it had anything to judge. `go-on-without` let its stations go on, and the episode and the runbook now give that command.

One rule became stricter. It had asked only whether a sensor was ever paged as absent, and missed its planted fault. It now counts the spells, which found the first fault above.

## Earlier releases

`tests/upgrade` has a data folder of each release, and shows that it is read whole and that a cluster carries on from it. It did not try what came later on that data, and
`test_later_features.py` now does: `verify`, `promote`, exceedances and the archive. Those passed at once.

Each of the six releases also made a fresh cluster of 100 sensors, with an acknowledgement and a shelf, and was killed. d575c760 then served the same rounds, events and states, paged no old damage again,
and answered every route and export. Backups of 06183f1, 91df9bd and 36f3acb1 were promoted, and their new stations saved rounds.

## The runbook

Its procedures were followed on real processes, and each worked. It did not say what a copy does in a restore, that a backup lacks the keys, or when to replace a station and when to accept a loss.
Not followed: a real change of battery or gauge, a record that is damaged at every station, a next download on several machines, and anything under systemd.
