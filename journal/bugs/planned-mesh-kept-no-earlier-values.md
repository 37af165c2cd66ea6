# On the planned mesh, a mended gauge's alarm never cleared

**Found by** a model testing the meshes.

**How it showed.** In a channel of hangers and deck gauges, four hangers went slack and were mended. Their alarms stood, with no known home.

**Cause.** Only the relays of grown trees kept the readings of the round before. And a station asked for those only with time for two
passes, which the planned mesh seldom has.

**Fix and cost.** Its aggregators and gateways keep them too, which takes one cluster's readings in RAM. A station now spends its last
pass on them, and keeps the verdict from before in case that pass loses readings. That round's verdict comes one pass later.

**Test.** `test_of_two_hangers_that_fall_to_beside_the_deck_the_mended_one_clears` in `tests/station/test_recall.py`.

**Attempts that failed.** Keeping the readings alone changed nothing, as nobody asked.
