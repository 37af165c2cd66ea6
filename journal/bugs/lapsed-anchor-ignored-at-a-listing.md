# An old anchor counted for nothing if the first value after the gap was suspect

**Found by** a model testing the fix for [an anchor that cannot be placed](unplaced-anchor-let-damage-clear.md).

**How it showed.** A hanger settled 7 d from its saved value, in its channel's only crowd, during a large outage. Its alarm cleared if it had gone unsaved for 130 rounds
before it was listed. If it had been retired in alarm and put back, none rose.

**Cause.** Only the values of sensors that were not suspect marked an anchor as lapsed.

**Fix and cost.** So does a first listing, or a return, with no recent value. A mended gauge's alarm then stands until the outage is over, and one that is put back
in such an outage [needs a reset](short-outage-at-a-put-back.md) if that lasts for `on_rounds`.

**Test.** `test_an_old_anchor_counts_in_an_outage_though_the_first_value_after_it_is_listed` and the test before it, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
