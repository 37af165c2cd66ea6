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

## Requests of 0.3.0

Unknown parameters now get 422. Every parameter that 0.3.0's manual, client and dashboard use is still taken. Its `watch`, `report`, seven exports and
dashboard were also run against a new station. Only a link to the dashboard with a foreign parameter, such as a mailer adds, had broken. That is fixed.
