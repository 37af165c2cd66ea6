# Sound gauges were accused an hour after an outage

**Found by** a model testing the alarms.

**How it showed.** Two deck gauges were listed beside a slack hanger, and cleared. 120 rounds later they were raised as its hiders.

**Cause.** The hanger's last listing was taken to show that they had not been there.

**Fix and cost.** No listing from before a sensor's own alarm ended is held against it.

**Test.** `test_gauges_that_were_listed_beside_a_slack_hanger_are_not_accused_later` in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
