# A cut-off station withdrew verdicts from after the pair's last round

**Found by** a model testing [the fix for skipped numbers](log-skipped-to-a-superseded-stand-in.md), which caused it.

**How it showed.** One of two real gateways restarted beside the pair, and then went back to the cut-off station, with which the other had stayed.
An exact round that this station had decided in between was never saved.

**Cause.** `Intake.overtaken` withdrew every pending round beyond the pair's last number, whatever its time.

**Fix and cost.** A station keeps its numbers if it has a verdict on a later moment than the pair's last round, for which gateways report the new field `finished`. Times within 2 s, and within half a round, are one moment.
The log then skips to those numbers at the heal, and refuses those between, which is that known issue. A heal within two rounds still makes them late.

**Test.** `test_so_is_what_it_judged_with_another_gateway_just_after_the_pair_s_last_round`.

**Attempts that failed.** By `saved` alone, which lags, a verdict on the very moment of the pair's last round cost 34 refusals. Giving the later verdicts the pair's next numbers was not built:
the gateway's program was told other numbers for those readings, and the pair may have used the next one.
