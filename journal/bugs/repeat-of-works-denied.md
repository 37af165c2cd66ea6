# A repeat of saved works was told that nothing was saved

**Found by** a model testing the clients.

**How it showed.** Works that were planned before round 0, and sent again after it under the same key, got 422.

**Cause.** The note holds round 0's time, which is a guess until then, and repeats were compared with it.

**Fix.** Only what the request itself holds is compared. It costs nothing. Their event, which was not listed until round 0,
now is.

**Test.** `test_works_that_were_planned_before_the_first_round_are_shown_and_can_be_sent_again_after_it`. No attempt failed.
