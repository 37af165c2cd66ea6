# In a standstill, works that were over could be ended

**Found by** a model testing the alarms.

**How it showed.** They were listed as `over`, and ending them gave 200 and an event after their end.

**Cause.** The list went by the clock, and the refusal only by the rounds.

**Fix.** The refusal also goes by the time that the action bears. It costs nothing.

**Test.** `test_works_that_ran_out_in_a_standstill_cannot_be_ended`. No attempt failed.
