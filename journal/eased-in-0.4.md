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
