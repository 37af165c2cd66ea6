# Works that began in a gap could end late

**Found by** a model testing [the fix for moved works](moved-works.md).

**How it showed.** Works began in a gap of two hours between downloads. With 20 minutes left, the time zone was corrected by two hours. They lapsed, and then ran for 50 minutes.

**Cause.** A step back that undoes a leap was taken for a wrong clock being set right, so the works kept their dates, less the time that they had served.
A true gap, and then a step back of the same length, give the same log.

**Fix and cost.** They silence only what both stories would: they keep their start, and their end moves back by the whole step, and by any later one.
So they are never late. They can lapse until that start, and are over at once if the step is as long as they are. That includes works still to come,
if a wrong clock had leapt into them. A leap past their end had that effect already.

**Test.** `test_works_that_began_in_a_gap_which_a_step_back_undoes_silence_no_further_round`, in `tests/alarms/test_leaps.py`. The test before it, and
`test_works_whose_start_a_wrong_clock_had_passed_keep_it_and_end_early_by_the_error`, had expected the later end.

**Attempts that failed.** To take off all the time since their start still left them late, by as long as they lapsed. To move their start back too would
silence sensors a day early after a clock had been a day ahead.
