# With hosts, a holder that had none of the pair's rounds let the log's time go back

**Found by** a model testing [the fix for hosts' late verdicts](hosts-verdicts-late-at-a-heal.md).

**How it showed.** A station was down while the pair saved rounds 6 to 8. It then copied them, and its own round 9 was saved a minute before round 8. Every clock was right.

**Cause.** A holder moved its drafts only if its own draft of a copied round was earlier than that round.

**Fix and cost.** It also does if the log has newly overtaken its next dated draft, as with real gateways. Those rounds share one time.

**Test.** `test_they_get_that_time_though_their_holder_has_none_of_the_saved_rounds`.

**Attempts that failed.** None.
