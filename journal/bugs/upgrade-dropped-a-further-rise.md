# The upgrade dropped a second failure, or a limit's growth, that 0.4.0 had missed

**Found by** a model testing the operator's tools.

**How it showed.** Under 0.4.0 a hanger with an acknowledged alarm recovered and failed again, and some other event followed. After the upgrade the alarm stayed `standing`.

**Cause.** The new judge found the rise, but the saved alarms overruled it. It kept only the rises of ids that the log lacked, and the failure still counted as told.

**Fix.** The judge knows where each alarm last worsened. If that is after the saved alarm's last rise, acknowledgement and shelving, the saved alarm rises again with the next record.

**Cost.** If the two releases find the same growth a round apart, and nobody has acknowledged it, it pages once more at the upgrade.
If they gave the alarm different ids, the rise repeats the saved alarm's last reading, and `value` has the present one.

**Test.** `test_a_second_failure_that_the_saved_events_lack_pages_once`.
