# With eight sensors further beyond a limit, another's growth never paged

**Found by** a model testing [the one count](../late-alarms.md). No release had it in this form.

**How it showed.** Eight gauges were at their rail, and a ninth went from 920 to 2,800.

**Cause.** A verdict has the furthest eight values, and nothing asked for the ninth.

**Fix.** While more than eight are beyond a limit, they are watched as far as there is room. Growth counts from the first value that
comes. On a mesh this costs what a full watch list does, and was not measured.

**Test.** `test_a_sensor_whose_value_eight_further_ones_push_out_is_watched_so_that_its_growth_shows`.
