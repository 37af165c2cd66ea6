# After the clocks were set back, a lone station that had missed rounds loses its verdicts

**Found by** a model testing the stations.

**How it showed.** Station c went down three rounds before the others. It came back first, with real gateways, and with every clock 120 s behind the log.
When the others returned, none of its 17 exact verdicts beyond the log's end was saved. They are kept apart as late.

**Cause.** It gave the numbers of the missed rounds again, with earlier times. That is just how a station looks whose numbers were later given anew by a
pair. So `Intake.saved` drops all its drafts that precede the log's end, to keep readings in order.

**Fix and cost.** A station that finds the clocks behind its log notes, in each draft, the time that the round would have had if the log had gone on evenly.
Saved rounds that lie on that line took their numbers at the first moment that anyone could, so the draft is not older than they are. Holder and
leader both go by that. It adds up to 9 bytes to a draft and to a beat. The log's time then goes back, even by less than a round and 10 s.
Verdicts under the numbers that were given twice are still late, as the saved rounds never change.

**Still open, if the missed rounds include a standstill.** Take two histories. In one, the pair saves rounds 1 and 2 after a standstill, the clocks are
set back, and c judges rounds 1 to 8. In the other, c judges first, on clocks that are wrong for a while, and the pair follows once they are right. The gateways
restart between the two sides. Every disk then holds the same bytes in both histories. Saving c's rounds is right in the first, and puts older
readings after newer ones in the second. They are kept apart in both.

**Test.** `test_verdicts_from_after_the_clocks_were_set_back_are_saved_though_their_station_missed_rounds` and those after it, and
`test_a_station_that_missed_rounds_keeps_its_verdicts_though_all_clocks_were_set_back`. The known issue is
`test_they_are_saved_though_there_was_a_standstill_among_the_missed_rounds`.

**Also open, if the clocks are set back to a time among the missed rounds.** The gateway's [kept round](second-survivor-reused-numbers.md) gives c free numbers, but its verdicts
that are dated before the last missed round are still late: 4 of 8 in `test_no_verdict_is_lost_if_the_clocks_were_set_back_among_the_missed_rounds`, which is expected to fail, and 8 of 8 in another trial.

**Attempts that failed.** Noting that time in every draft. A gateway's clock that has run on through a standstill gives numbers ahead of the line too, and
the log skipped to them: `test_numbers_that_are_ahead_of_their_time_are_not_taken_for_clocks_that_were_set_back`.

**Closed** by [names and numbers](../round-numbers.md). Order now rests on proof, not on times, and a verdict without proof is saved as late.
