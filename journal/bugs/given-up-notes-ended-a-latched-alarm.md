# Given-up notes ended a latched alarm whose rounds were sound

**Found by** a model testing the operator's tools.

**How it showed.** `--accept-loss` gave up an alarm's rise and its acknowledgement. The alarm was gone without a reset, though its rounds still listed the sensor.

**Cause.** The judge found the rise again. But without the acknowledgement its findings had another checksum, so the saved alarms overruled it, and they lacked this one.

**Fix.** A latched alarm that the judge has found, and that no saved event has, rises with the next record, unless another alarm has or had its sensors. This also
raises what 0.4.0 missed in the day before an upgrade.

**Cost.** If its reset was given up too, it has to be reset again.

**Test.** `test_an_alarm_whose_events_and_action_are_given_up_rises_again_from_its_sound_rounds`.
