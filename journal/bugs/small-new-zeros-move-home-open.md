# Others' new zeros can still clear a damaged gauge's alarm (open)

**Found by** a model testing [the count of new zeros](home-followed-new-zeros.md).

**How it shows.** In a channel of one crowd, a gauge is 3.5 d low. Five revisions each lower all others by d/2, and its alarm clears. It also clears if the others
are retired, and put back with new zeros that bring them to it.

**Cause.** Home follows the only crowd until more than k sensors are displaced. Only a jump of over d/2 counts, and only for a sensor that is in use on both sides.

**Test.** `test_nor_do_still_smaller_ones_in_a_channel_of_one_crowd`, in `tests/alarms/test_proof.py`, is expected to fail. The second form has no test.

**Attempts that failed.** Two, in that file. Left to try: count every change of zero, and every sensor that joins the channel.
