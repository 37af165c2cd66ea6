# A round that was given up never came back from a copy

**Found by** a model testing the operator's tools, on real processes.

**How it showed.** A round was damaged at the last station, and was given up while the copy was away. The copy then served it as `complete`, and the stations as `refused`, for good.

**The cause.** Stations asked only other members for the records that their placeholders stand for.

**The fix.** They ask every peer of the same log. What comes is checked against the chain, as before.

**Test.** `test_a_round_that_was_given_up_is_taken_back_from_a_copy_that_was_away`.
