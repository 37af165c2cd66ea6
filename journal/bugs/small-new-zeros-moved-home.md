# Small new zeros of the others still cleared a damaged gauge's alarm

**Found by** a model testing [the count of new zeros](home-followed-new-zeros.md).

**How it showed.** In a channel of one crowd, a gauge was 3.5 d low. Five revisions each lowered all others by d/2, and its alarm cleared. It also cleared if the others
were retired, and put back with new zeros that brought them to it.

**Cause.** Home followed the only crowd until more than k sensors were displaced. Only a jump of over d/2 counted, and only for a sensor that was in use on both sides.

**Fix and cost.** Every new zero counts, and every sensor that joins the channel. Beyond k of them, an alarm's home no longer follows that crowd's edges, so a mended gauge may need a reset.

**Test.** `test_nor_do_still_smaller_ones_in_a_channel_of_one_crowd`, in `tests/alarms/test_proof.py`. No attempt failed.
