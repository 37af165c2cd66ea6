# One unlisted round after a leap made another crowd a hanger's home

**Found by** a model testing the alarms.

**How it showed.** A hanger fell by 7 d to beside the cables, where no round listed it. It moved a little and was raised. When it fell on among the cables, its alarm cleared.

**Cause.** A saved value replaced the earlier one unless the leap was over 10 d. It also did so in a round in which the others were missing.

**Fix and cost.** Any saved leap of 2 d out of a crowd that stays keeps the earlier value, which then moves with that crowd. If the crowd is missing, the value
is disputed until a round tells. A disputed sensor gets no home from the counts either. A sound gauge that really changes crowds needs a reset after its next alarm.
As many alarms stand as before: 87 after 311 rounds of `steady`, 49 after 242 of `drift`, and 5 after 347 of the bridge.

**Test.** `test_one_unlisted_round_after_a_leap_does_not_make_the_deck_a_hangers_home`, and the seeds of `NearSite`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** Lowering the 10 d alone. The bands hide a slow move from round to round, so the kept value fell behind its crowd, and was then replaced. The move is now measured over up to 60 rounds.
