# The tests that changed in 0.4.0

Version 0.4.0 replaced the rules for numbering rounds, placing downloads and ending alarms. Outside `tests/site`, about 375 tests of 91df9bd
were deleted or renamed, and others changed. A test that goes with its rule can take a promise along unseen. So someone who wrote
none of the changes compared each test function, and the harness, with 91df9bd's. The deleted tests of homes, anchors and specimens were
judged by their names against their successors; only their seeded sites were played again.

## Put back or tightened

| what had been eased | outcome |
|---|---|
| The 178 seeded sites of the alarms had become 56 | All pass under the latch, also the five that used to fail. They are back, for 48 s of CPU in all |
| The wide site no longer checked that a sound gauge is not raised again | Back, and passes |
| A restore with two stations and one unset clock did not lift the webhook's `sequence` | A regression, which no test showed. [Fixed](saved-events.md) |
| The checker let any pending round after a restore be under a lost revision | Now only until its station has served the restored log. A real restore passes that |
| The expected failure about a second rebuild from one backup was deleted | The station still borrows the lost revision, as it cannot know better. The scene is back, and demands that its verdict becomes no round |
| The test of a cut-off station's late verdicts would have passed with none | It demands some |

## Still weaker

| test or rule | now | why |
|---|---|---|
| Verdicts on a second clock had to become rounds | In three tests of `test_two_clocks.py`, some are late | Nothing proves their order. One case used to pass: its first verdict was a round |
| A station on a backup showed no verdict under a borrowed revision | It shows and pages it, and the checker allows that | The other choice hid real damage |
| A station on an old disk called no saved round pending (expected to fail) | It may. No saved round changes, and its verdicts are kept | Pending numbers are forecasts |
| A station that fell behind saved no note | It may save late verdicts | They were kept apart before |
| The planted leader that hears only its voters was found in 60 random seeds | A set scene finds it | Only 1 seed in 300 shows it now, and 3 did before. The search is too weak for this bug either way |
| One station's start lifted `sequence` | Both restart | A log goes back only while all are down |
| A survivor sent a dead leader's alarm as `raised` | As `unsaved_raised`, if only its round was saved | An event is served only once it is saved |
| The checker demanded saved rounds for every rise | It grants one whose id was paged, if a verdict on that round lists its sensors. A page that comes too early passes | The paged rounds may be lost with their disk |
| The soak's hosts ran on through a restore | They restart if it lost their placing | Real ones must too |
| Redated or undated downloads were placed unasked | A question, whose offered answer must play each record once | Guessing skipped records |
| A hanger that hid others got an alarm | It gets none, unless its channel has limits | That went with the guessing of homes |

## After the new transport, the work on scale and the takeover

A model that wrote none of those changes read the whole diff of `tests/` and `harness/` since a91ea8c1, and played the old forms of the doubtful tests on the new code.
The soak's first 150 seeds still draw the same links, readings and mesh faults.

| what had been eased or deleted | outcome |
|---|---|
| A saved charge could be that of the round before | Back, and passes |
| The scene of a low battery ended 15 rounds sooner | Back, and passes on both meshes |
| The further pass for outdated readings had moved from 500 sensors to 700 | Both are played, and pass |
| `packed` lost its references in round 5, not 3 | Both are played, and pass |
| `packed`'s coverage through two changes of shift, and on a survey with dead links, went with the tests of its grown spines | The bounds are back, and pass |
| A small bridge was held against `packed` only as `planned`, no longer as the default | Both are played. The default passes, also at 200 sensors |
| The soak's long round of late repairs had left grown trees with `packed` | It is played with the detector too, and passes |
| A mark for low coverage on a wrong survey also hid the bound on a sensor's memory there | They are two tests. The bound holds |
| The aggregator that gets an heir no longer died alone | It still costs only its own reading, but gets no heir. A known issue, [by choice](planned-trunk.md#heirs) |
| The test that a sensor leaves the standby whose hail it overheard was deleted | Back, and fails: 60 rounds later it had not left. No reading was lost. A known issue |
| After a standstill, hosts waited 3 s for one that stayed down, and now wait 30 s | Back, and fails. A known issue, by choice, as a late host would lose records |

These stay as their authors left them.

| test | now | judgement |
|---|---|---|
| A sensor's state on the planned mesh | Its limit is 12 KiB, not 16. It is measured at fewer frames, and without frames that are cut from what it holds | A lower limit by a kinder measure. The hub's old test still passes |
| A hopeless life is a warning at once | After 500 rounds | Weaker. The old test demanded the early warning that was a bug. Nothing bounds the delay more closely |
| No early warning for a mesh that lasts | It must last by a record of 200 rounds, not 70, and is judged at four times | Stricter. The old form passes whenever its premise fails |
| Under `classic`, only the gateway's leaves send values | Deleted | `classic` now runs on the planned mesh's clusters. Its exactness is tested, and its bytes are not |
| Fault tests that name `packed` or `classic`, such as half of the seeds of damaged frames | They play the planned mesh | Grown trees get fewer seeds |
| Actions on elapsed times are the same without the readings, before conversion (expected to fail) | Deleted | No code could pass it, as 0.2.0's log lacks the interval. The conversion's warning is tested |
| An idle host among 1,000 reports every 4 s | Every 30 s, but for ten hosts | A cut shows as soon, and one dead host later |
| A host far behind jumps to the log's end | To the end of its saved rounds | As strict. Jumping for pending rounds lost readings, which two cases now forbid |
| The conductor's stub answered a query amid a repair | It answers afterwards | As strict, and nearer to the firmware |
| A round is `partial` though the spine's end dies after its report | Or `complete` | As strict: both are exact |
| Peers with other source code are refused | Peers go by a protocol version, whose wire is recorded | Another rule, with its own tests |

Two tests of the planned mesh that passed at a91ea8c1 are now known issues, with their assertions unchanged: the worst clocks in rounds of 120 s, and a schedule
that arrives though every pass is late. The other changes follow new names or signatures, or demand more.

## Requests of 0.3.0

Unknown parameters now get 422. Every parameter that 0.3.0's manual, client and dashboard use is still taken. Its `watch`, `report`, seven exports and
dashboard were also run against a new station. Only a link to the dashboard with a foreign parameter, such as a mailer adds, had broken. That is fixed.

## After feeds, snapshots and the new detours

A model that wrote none of those changes read the diff of `tests/` and `harness/` since 18c0ca65, and played the old forms of the doubtful tests.
It also compared the table of promises, which has moved to `tests/promises/README.md`. That has lost no row, and no limit in it has changed.

| what had been eased or deleted | outcome |
|---|---|
| `test_a_repair_that_outlasts_a_round_of_two_passes_leaves_it_exact`, an expected failure, had gone with its line in the README | Both came back, and went again with the grown trees, which its stub modelled. The planned mesh breaks off a repair |
| The test of round 0 with half of its links dead had got seven more seeds, and one mark for all | The old seed passes on both shapes, and is unmarked again. Eight of the other 14 cases fail, six with no sensor covered. The README now says so |
| `test_the_children_of_dead_parents_get_new_seats` had a successor with other deaths | Its deaths and its demand on coverage are back as `test_the_death_of_half_of_a_clusters_parents_costs_only_their_own_readings`, and pass |
| The test of a death among many doubts now forces two passes. That is harder, but nothing played the real planner | The old form is back as `test_a_round_of_even_readings_...`, and its six cases pass |
| Two misses of snapshots had no test | Both are expected failures. A verdict came 0.29 s later on lossless links. On a wrong survey, 187 of 1,076 sensors that were covered throughout had not answered after 20 rounds |

These cases passed, and were then marked as expected to fail on the planned mesh. Later fixes have unmarked the first six, so **only the last is still open.**

- `test_a_whole_span_that_dies_and_returns_costs_its_neighbours_nothing`
- `test_a_span_that_dies_soon_after_its_neighbours_return_takes_none_but_its_guests[14]`
- `test_the_return_of_a_region_costs_no_round_one_sensor_in_a_hundred`, cases 0 and 4
- `test_a_chain_of_100_hops_loses_no_reading_without_a_fault`
- `test_two_revisions_lose_no_sensor_at_the_far_end_of_a_deep_mesh`
- `test_a_change_of_shift_that_a_dead_gateway_had_announced_costs_no_reading[4]`, which is newer than 18c0ca65

| still weaker | its successor | why |
|---|---|---|
| `test_the_children_of_dead_parents_get_new_seats` demanded that no seat stays under a dead parent | `test_a_sensor_whose_parent_and_helpers_have_died_gets_a_new_way_to_its_aggregator` demands one live way | Reseating is gone |
| `test_outdated_readings_cost_a_further_pass_only_in_the_first_round` counted each call while an outdated sensor was not withheld | The same name. It counts a call only while a report holds such a reading | The old form counts a second call with 700 sensors, when no report held either of the two outdated readings |
| `test_detours_go_again_once_the_trunk_has_stopped_breaking` demanded no escorts on a calm trunk | `test_every_hop_has_detours_whose_escorts_listen_about_three_times_a_round` | Detours now stay, and their escorts sleep |
| Two tests paused the example gateway's reader, or wrote before its start | `test_the_example_takes_only_whole_lines_whose_own_time_is_the_present`, with no process. No test demands the count of stale lines, which is no longer printed | Each line must now bear its own time |
| The soak priced a further pass at 220 µC divided by its `byte_cost` | It divides the gateway's price, which is 350 µC or more on the planned mesh | Refinement now takes that price. The soak may thus see fewer rounds of many passes; that was not counted |
| A site without `links.csv` and `[radio]` was refused | `test_a_wired_site_can_be_checked_and_backtested_but_has_no_mesh_to_play` | Such a site is now wired |

The two conductor's tests of when a mending gateway is asked, and those of a parent's first hail and of a watched reading's bytes, state new rules as exactly as the old.
The ledger's quick day went with its test. Among tests newer than 18c0ca65, `test_a_cold_round_asks_for_no_histogram_that_it_already_has` first lost its limit of three passes.
Then c3e95279 took its file off the model gateways, and replaced it with `test_no_refinement_asks_for_a_histogram_that_is_known_already`, without saying so. Another model checked that on 212311f8.
Both old forms pass there, so the change hides no failure. With the fix in `refinements` undone they still pass, and only the successor fails. The successor does not play a whole cold round of 16 meshes.

## Five tests that rested on one seed

They flipped just before the release, but earlier code fails them too on other seeds. Each is now a known issue. It makes its old assertion on the old seed and then on more, and stops at the first failure.

| test | earlier code | the release | cause |
|---|---|---|---|
| Over 45 of 60 rebooted sensors are covered in their first whole round | Seeds 0 to 7 at aaf97baa: 47, 43, 42, 44, 43, 44, 46, 43 | 44, 42, 45, 46, 39, 45, 45, 43 | See below |
| A revision on a wrong survey | Failed on 4 of 6 seeds | Fails on 3 of 6 | On seed 0 a relay's seat and all four of its fallback ways are dead by its census. Its family hangs on its backups until the first measured schedule |
| A gateway's outage on a wrong survey | Seed 0 passed and failed by turns | Of seeds 0 to 14, seed 3 loses 64 sensors in round 12 | Not traced again |
| Under 10 sensors lack their letters after a storm | Seeds 0 to 5 at 88e0cb0c: 4, 13, 2, 21, 7, 15 | 14, 1, 4, 6, 3, 4 | That commit shortened the lag, and was wrong to remove the mark. The tail was not traced |
| A bridge with a wrong survey is 95% covered in its sixth round | At ab36afc6, seed 7 lacks 1,537 of 6,000, and seeds 0 to 5 pass. Seed 0 lacks 766 two rounds later | Of seeds 0 to 7, seed 0 lacks 1,553 and seed 7 lacks 1,532 | Seed 0 flipped after d7be8cb4. Not traced |

The reboot's test flipped at 2ec5a285, which adds a bit to each route. The ticks and the hand-back were suspected, but seven seeds miss the same sensors at 507ff935 as at aaf97baa.
Four of seed 0's 16 misses were off only between two readings, so no parent had yet missed them. For most others, the list of trains shows a parent that had spent its hails, or two that hailed in one lane.
A cure for either would also act in every fade. Scanning twice as often in the first blind round acts only after a reboot. It gave 45, 46, 48, 47, 46 and 47 on seeds 0 to 5,
but raised seed 0's charge from 5,775 to 8,845 µC a reboot and still failed there, so it was not kept.

The reboot's charge and the return of all stay in a test that passes. Two cases with looser limits, 60% and 30 sensors, pass beside the known issues, which would else hide anything worse.
