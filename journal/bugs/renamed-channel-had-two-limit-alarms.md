# A renamed channel had two limit alarms

**Found by** the trial of many tellings.

**How it showed.** A limit alarm awaited its reset, and its channel was renamed. The next overload raised a second alarm. With late records one sensor was in both.

**Cause.** A sensor that was due looked for an alarm with its channel's name.

**Fix.** An alarm whose channel's name is gone belongs to the channel that has its sensors, and takes that name with its next rise.

**What failed.** Lanes were tried first. But a new channel takes the first vacant lane, so it would have joined the alarm of one that the same revision had removed.

**Cost.** None.

**Test.** `test_a_renamed_channel_keeps_its_one_alarm`
