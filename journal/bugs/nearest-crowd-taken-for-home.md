# A hanger that leapt half way took the deck for its home

**Found by** a model reading the project's records.

**How it showed.** In the promise check, hangers that leapt half way to the deck's readings cleared as they slid into
them.

**Cause.** Without a value from the round before, home was guessed to be the nearest crowd.

**Fix and cost.** Home rests on an earlier value of up to 120 rounds, on a channel's only crowd, or on the one crowd
whose count fell. Aggregators keep their readings for a round, and the station asks for a new outlier's, which costs
one pass. Otherwise the alarm stands and says so, and a mended gauge needs an operator's reset.

**Test.** `test_a_hanger_that_leaps_and_then_snaps_keeps_its_alarm_and_one_that_is_mended_clears_on_evidence` in
`tests/alarms/test_proof.py`, and `tests/station/test_recall.py`.

**Attempts that failed.** No rule of distance can work: a hanger that fell to beside the deck reads like a deck gauge
that rose. Saved values and counts alone were not enough: from 300 sensors up relays cap their counts, and four of five
mended gauges in a channel of two crowds kept their alarms. Counts also misled where a hidden hanger was mended in the very round in
which another fell, and an old value where temperature had made up for the fall. Seeds 6830 and 7830 of the property test hold those.
