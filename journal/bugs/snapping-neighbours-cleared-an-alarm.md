# Snapping neighbours were taken for temperature

**Found by** a model testing the alarms.

**How it showed.** Two hangers beside a slack one snapped, and its alarm cleared.

**Cause.** Home followed the median move of the neighbours, however sudden.

**Fix and cost.** A neighbour that leaps by over 2 d tells nothing until it agrees again, and only the move that all
share counts. In a channel of several crowds whose temperature leaps between rounds, a mended gauge may wait until that
temperature recurs.

**Test.** `test_neighbours_that_snap_are_not_taken_for_temperature` in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
