# A load, or warmth during an outage, cleared a slack hanger's alarm

**Found by** a model testing the new alarm rules.

**How it showed.** Every gauge rose by the gap between deck and hangers, and a hanger that was hidden in the deck cleared. After a
smaller rise, a mended gauge never did.

**Cause.** Neighbours that all leapt were distrusted for good, and home stayed where the deck had come to lie.

**Fix and cost.** Home and earlier values move with their crowd, which keeps its rank among the channel's crowds. If that cannot be
told, or most neighbours gainsay it, the alarm stands and says so. Rounds' histograms are now read whenever an alarm is active or a channel
has several crowds, which slows a rebuild.

**Test.** `test_a_shift_that_puts_the_deck_where_the_hangers_were_clears_only_the_mended`, and the seeds of `HarshSite`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** Asking the crowds only when no neighbour was trusted failed 17 of 400 seeds. In several a load brought snapped neighbours back to
their old readings. In others the end of a load was taken for a sensor's leap into another crowd. Six more of 600 then showed crowds paired wrongly, with
many sensors missing or a crowd of damage close by. Those seeds are in the test.
