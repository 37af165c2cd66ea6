# After a power cut, a second survivor's verdicts were lost under numbers that were taken

**Found by** a model testing the stations.

**How it showed.** Station b was down while a judged 12 rounds. After a power cut, b and the real gateway came back first, and b judged 10 rounds with a crack.
The log saved a's rounds under those numbers, so the alarm that b had paged was never `raised`.

**Cause.** A real gateway kept nothing of its clock, and b could know of a's rounds in no other way.

**Fix and cost.** A gateway notes each round that is finished in the file `round` of its folder, and reports that after a restart. A station without a pair starts it there.
That is one small synced write for each round, in the background. If a never returns, its rounds are now saved as `refused`.

A pair does not go by the note, as it would refuse the rounds of a station that is only cut off. Nor does a backup, or a log that has accepted a loss since.
So numbers [can still be given twice](numbers-given-twice-after-a-power-cut.md) there, or if no gateway has its file. A power cut between a verdict and that write can cost one verdict.
Verdicts are also still late if the clocks were set back among the missed rounds: 4 of 8 in a trial, where it was 7.

**Test.** `test_after_a_power_cut_a_station_that_was_down_gives_no_number_again` and `test_only_a_lone_station_of_the_same_log_goes_on_from_a_kept_round`.

**Attempts that failed.** The first form also went by a note from before the log's last round, whose numbers had been given anew. That made up 27 refusals. The note now has a time.
By the gateway's clock alone, that made a slow one's note look old: a model testing the stations lost 5 of 5 verdicts. So the time is no earlier than the last saved round of the station that finished the round.
`test_nor_is_a_number_given_again_if_the_gateway_s_clock_is_slow` shows it.
