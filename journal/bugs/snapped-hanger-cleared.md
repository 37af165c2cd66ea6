# An overloaded hanger that snapped had its alarm cleared

**Found by** a model testing the alarms.

**How it showed.** A hanger of 600 alarmed at 700, fell to 150, and cleared.

**Cause.** Home was a half-line, so any value on its far side was back.

**Fix and cost.** Home is a closed span. The costs of the new rules are in [hidden-outliers.md](../hidden-outliers.md).

**Test.** `test_a_hanger_that_leaps_and_then_snaps_keeps_its_alarm_and_one_that_is_mended_clears_on_evidence` in
`tests/alarms/test_proof.py`.

**Attempts that failed.** None.
