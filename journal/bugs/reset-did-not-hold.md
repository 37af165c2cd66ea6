# A reset could fail to end an alarm, and did not outlast it

**Found by** a model reading the rules. The first case had been seen once on hourly records, which were not kept.

**How it showed.**

1. A gauge was moved to the deck, and its alarm was reset. Its neighbours felt the day's heat more than the deck did. On hourly records the alarm stood, in four cases of six.
2. A hanger that began slack was mended and reset. It went slack again five rounds later, and its alarm cleared.
3. It went slack, unlisted, just after the alarm had cleared. Its next alarm cleared among the deck's readings.

**Cause.** The declared value moved as the neighbours and the old home's crowd did, and was dropped once it seemed 1.5 d off. The old home stayed
in force until the alarm cleared. The earlier values were forgotten, and the declared one did not take their place.

**Fix and cost.** The declared value becomes the sensor's only home and its [anchor](old-damage-taken-for-home.md). The alarm also clears if the sensor
stays within 2 d of that, moved with the crowd in which it lies. A sensor that is reset, and then goes back to its old home within `off_rounds`, needs another reset.

**Tests.** `test_a_hanger_that_goes_slack_again_just_after_a_reset_does_not_clear_at_its_old_home` and the next two, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
