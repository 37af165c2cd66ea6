# `tune` takes slight damage that was there from the start for healthy

**Found by.** A model reviewing the journal.

**How it showed.** A gauge that always lay one microstrain beyond an even spread of 10 got a threshold above it.

**Cause.** The same readings could come from a sound channel with a wider edge. A gauge's reading is its zero plus its member's strain, so a
constant damage and a sound gauge with that much more zero write the same file. Any rule must flag both or neither.

**Fix.** Open. `--sound-from` and `--sound-to` supply the missing fact, and `tune` says so whenever they are absent. Only a period that is
known to be sound can settle it.

**Cost.** None.

**Test.** `test_slight_damage_that_was_there_from_the_start_is_flagged_without_a_sound_period`, as a known issue.

**Attempts that failed.** Lowering `FENCE`, the multiple of the healthy edge at which a gauge stands apart. Each figure was also tried on 40 sound
channels of 20 gauges for each of two spreads of zeros. Those that find the damage flag a gauge in most sound channels.

| `FENCE` | finds the damage | sound channels flagged, even spread | bell-shaped spread |
|---|---|---|---|
| 3.5, as it is | no | 2 | 18 |
| 2 | yes | 26 | 35 |
| 1.5 | yes | 36 | 39 |
| 1.25 | yes | 38 | 40 |
