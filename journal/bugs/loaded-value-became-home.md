# A value under a load became home, and the alarm cleared in the wrong crowd

**Found by** a model testing the alarms.

**How it showed.** A load took the deck to the hangers' level for two rounds. A deck gauge failed three rounds later, and cleared among the hangers.

**Cause.** The loaded value was kept over later ones, until a round should show whether the gauge or the crowds had moved. Meanwhile it counted as evidence.

**Fix and cost.** A value that is disputed so is no home. Such a gauge may need a reset when it is mended.

**Test.** `test_a_value_under_a_load_is_no_home_once_a_later_one_gainsays_it` in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
