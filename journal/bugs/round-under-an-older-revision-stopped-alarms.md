# A round under an older revision stopped the alarm rules

**Found by** a model reading the rules.

**How it showed.** The rules raised `IndexError` on a refusal or a verdict whose revision was older than an alarm, or lacked its sensor. It was shown on the rules alone, not on stations.

**Cause.** They looked up the alarm's revision and sensor in the round's site.

**Fix and cost.** Such a round shows nothing about later revisions, undoes no zero, and does not judge a sensor that its site lacks.

**Test.** `test_a_round_under_an_older_revision_stops_no_alarm` and `test_nor_does_one_that_lacks_a_sensor_in_alarm`, in `tests/alarms/test_many_revisions.py`. No attempt failed.
