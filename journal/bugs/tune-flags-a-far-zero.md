# `tune` takes a sound gauge with a far zero for damaged (open)

**Found by.** A model fixing `tune`.

**How it showed.** Of 20 sound channels of 20 raw gauges with bell-shaped zeros, 5 got a threshold that raised an alarm in a backtest.
`tune` said that it flags sensors in just those channels, but counted no false alarm. With `--sound-from`, none had an alarm.

**Cause.** Such a gauge writes the same file as [one that was damaged from the start](slight-damage-from-the-start.md). A higher fence would
hide more of that damage.

**Fix.** Open. `tune` says so whenever it is given no sound period.

**Cost.** None.

**Test.** `test_a_sound_gauge_whose_zero_stands_apart_is_not_flagged_without_a_sound_period`, as a known issue.

**Attempts that failed.** None was made.
