# Works that began in a gap could end late

**Found by** a model testing [the fix for moved works](moved-works.md).

**How it showed.** Works began in a gap of two hours between downloads. With 20 minutes left, the time zone was corrected by two hours. They lapsed, and then ran for 50 minutes.

**Cause.** A step back that undoes a leap took off only the time since that leap, so the part that lay in the gap was given back.

**Fix and cost.** It takes off all the time since their start. Works whose start a wrong clock had passed lose that much. In the case above they still lapse for 20 minutes
before they run the 20 that are left, so the sensor's alarm rose one record later than without a gap. It had been four.

**Test.** `test_a_step_back_as_long_as_the_gap_that_works_began_in_gives_no_time_back`. `test_works_that_are_still_to_come_keep_their_dates` expects the greater loss. No attempt failed.
