# In a channel of one crowd, a mended hanger was raised again and never cleared

**Found by** a model testing the alarms.

**How it showed.** Its last saved value was from a warmer hour, or was read under a lorry. The repair raised it at a higher severity.

**Cause.** No outlines were kept for such a channel, so the earlier value was neither moved with the crowd nor checked against the one before. The move back then counted as growth.

**Fix and cost.** Outlines are kept for every channel. In an only crowd, home also takes in the value before a leap of the last 3 rounds, unless it has leapt back.
That widens home by the leap, within the crowd. A move home, or toward it into the only crowd, is no growth. Working out the alarms of `steady`, `drift` and the bridge takes as long as before.
[Some cases remain](rough-shift-keeps-an-alarm.md).

**Test.** `test_a_hanger_that_fails_under_a_lorry_clears_when_it_is_mended`, `test_an_earlier_value_moves_with_the_only_crowd`, and the seeds of `WideSite`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** Outlines alone left 8 of 300 seeds standing, as the bands understate a move. The whole crowd was not tried as home: it would clear a hanger that is up to 10 d off.
