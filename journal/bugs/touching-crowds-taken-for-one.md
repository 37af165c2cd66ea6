# Two crowds that once touched were taken for one for ever

**Found by** a model testing the alarms.

**How it showed.** A load joined deck and hangers in round 120. When the hangers were later missing, a slack one cleared in the deck.

**Cause.** One round decided that a channel had only one crowd, and nothing took that back.

**Fix and cost.** A second chance needs 120 rounds of one crowd. Every eighth round is checked for a parting, which suspends the evidence until
the crowd is seen whole. A rebuild reads those histograms.

**Test.** `test_crowds_that_once_touched_are_not_taken_for_one` in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
