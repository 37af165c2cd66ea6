# A round that was played again went by a later round's revision

**Found by.** A model running the fault simulation on fresh seeds.

**How it showed.** On 2 of 154 seeds with revisions, a round was judged under the folder in `revisions/` that was named after the next
round.

**Cause.** A host that starts plays the last rounds without a verdict again. It keeps its revision, and could go back to before that began.
The fix for records that a stop lost had brought this in.

**Fix.** It goes back no further than its revision's round.

**Cost.** An undecided round before that is refused, as in 0.4.0.

**Test.** `test_no_round_is_played_again_under_the_revision_of_a_later_one`.

**Attempts that failed.** None.
