# With 200 sensors, `packed` lasts a tenth longer (open)

**Found by** `test_a_small_bridge_lasts_as_long_as_under_packed`, which is still expected to fail for 200 sensors. A model traced it.

**Cause.** The summary of 200 readings takes 190 to 240 bytes, or about one for each reading, so it saves nothing over shipping their changes.
The worst-off sensor spends 1,971 µC a round, of which 666 go to the standing pass and 218 to calls.

| the worst-off sensor's µC a round, seeds 5 to 7 | the detector | `packed` |
|---|---|---|
| Rounds 4 to 19, as in the test | 1,971, 1,887, 1,965 | 1,757, 1,696, 1,863 |
| Rounds 40 to 99 | 1,335, 1,220, 1,249 | 1,158, 1,297, 1,114 |

**Attempt that failed.** The gateway put no price of its own on a further pass, so that the planner might choose shorter first summaries. That gave 1,981, 1,859 and 1,974 µC.
Coding a summary against the last round's, as `packed` codes readings, was not built.
