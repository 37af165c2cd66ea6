# A bulk reset left many of a flood's sound sensors on a mesh

**Found by** a model measuring [the fix for neighbours' leaps](neighbours-leap-passed-for-heat.md).

**How it showed.** That measurement left 3.4% of them. Twelve further floods of raw gauges left 194 of 661.

**Causes.** A step of the witnesses counted as a leap, and so not as heat, if it passed the threshold. In a flood that is below the traffic's noise, so the heat wandered off by up to 27 microstrain.
And a sensor's last value was held against the median of the witnesses' raw values, which jumps whenever the watch list changes.

**Fix.** A leap must also be six times the witnesses' usual step. The last value is held against their shift, as all others are.

| sound sensors left, on a mesh | raw | with baselines |
|---|---|---|
| Before, on the seeds that showed the causes | 194 of 661 | 18 of 1,734 |
| With the first change | 21 of 661 | |
| With both, in 144 fresh stories | 9 of 1,063 | 38 of 2,346 |

In those stories all 159 sensors that were damaged by the threshold were `not back`, and 142 of 144 repaired ones were `back`.

**Cost.** Two numbers for each channel in a checkpoint. Where traffic is heavy, a leap of the neighbours must be larger to count.

**What is left.** Neighbours that creep with a damaged sensor pass for heat. Witnesses from all over the channel would tell, but [cost too much charge](../value-is-back.md#witnesses-were-taken-off-the-mesh).
Three of 15 raw sensors that were damaged before they rose in a flood were `unknown`, which `--unknown` resets. Nothing that was saved tells them from sound ones. The archive could if the damage is over a day old, and is not read.

**Test.** `test_a_raw_flood_on_a_mesh_leaves_few_sound_sensors`.
