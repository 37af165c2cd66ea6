# One lorry put dozens of deck gauges in alarm

**Found by** a model testing the alarms.

**How it showed.** A load lifted a hidden hanger out of the deck for a round. When it fell back, the deck was accused of having come to it.

**Cause.** All crowds were taken to share one shift. The property test also found a listing whose shift had been lost in an outage (`HarshSite` 20071).

**Fix and cost.** No member of a sound crowd is accused unless the channel has gained a crowd. A listing with an unknown shift accuses nobody.

**Test.** `test_a_load_that_lists_a_hidden_hanger_for_a_round_accuses_none_of_its_hiders` in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
