# One refused round cleared five proved alarms

**Found by** a model testing the alarms.

**How it showed.** Five hangers were cracked alike, and a sixth cracked during a refused round. All five alarms cleared.

**Cause.** Any returning sensor could explain an outlier, and after a refused round every sensor returns. It did so even
if the outlier's value was unknown.

**Fix and cost.** A return excuses only a sensor that has no home, was never proved an outlier, and is seen not to have
moved. The costs of the new rules are in [hidden-outliers.md](../hidden-outliers.md).

**Test.** `test_an_outage_in_which_a_sixth_hanger_fails_clears_none_of_the_five` in `tests/alarms/test_proof.py`.

**Attempts that failed.** Two earlier fixes narrowed which returns count. Each left another way in. So did the first form of
this rule, on 4 of 2,400 seeds of the property test: an unproved alarm was excused though it had begun with nobody going missing,
lay outside its channel's only crowd, or read like proved damage. Those seeds are in the test.
