# At a heal, older readings were saved after newer ones that had been pending

**Found by** a model testing the stations.

**How it showed.** Two sides of a partition gave the same numbers, and the pair then lost a station. After the heal the log's time went back
by 16 rounds. It also did if the returning station had only refused the saved numbers.

**Cause.** A station gave up its earlier drafts only when it held a dated draft for a round that had just been saved. The first such
round made it drop just those drafts, so it noticed nothing when the other side's pending rounds followed.

**Fix.** Without such a draft, it holds its next dated one against the log. That is for real gateways;
[hosts' rounds](hosts-verdicts-late-at-a-heal.md) are kept. The leader counts a holder as unaware of any record that it has no like draft for.
It ends a batch before refusals that only such a holder's numbers call for.

**Cost.** One more proposal at such a heal. Verdicts that a [slow clock has dated early](slow-clock-made-verdicts-late.md) are now always late. Before, a race decided between that and a step back in time.

**Test.** `test_no_pending_round_follows_later_readings_that_were_pending_too`, `test_nor_does_one_whose_station_only_refused_the_saved_numbers`.

**Attempts that failed.** None.
