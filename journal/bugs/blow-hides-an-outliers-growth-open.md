# A blow past other members hides an outlier's later move (open)

**Found by** a model testing the alarms.

**How it shows.** A blow takes a member past others in the round of its rise, and its return pages again. A later fast move towards those members pages nobody.

**Cause.** The way back is longer than the blow's distance. So it counts as a move, and sets a size which the later move must match.

**Left to try.** Keep the value from before the blow, and count a return to it as no move. That was not tried.
Forgetting every move at the end of a spike would hide a real one straight after a blow.

**Test.** `test_growth_pages_after_a_blow_that_went_past_other_members` is expected to fail.
