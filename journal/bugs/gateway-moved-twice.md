# A gateway that was moved twice was not joined for hours

**Found by** a model testing revisions.

**How it showed.** With 90 sensors, a second move 30 rounds after the first left 102 rounds that reached nobody. In a longer history half of
the sensors never came back.

**Cause.** Sensors that joined after the first move kept their slots, so the tree ran against the order of the waves. A sensor whose turn
comes before its parent's never passed on that it was cut off. Those below it took their way for open, kept doors, and took in the few that
knew better. Nobody near the new place scanned for its beacons. Any cut above such a sensor had the same effect.

**Fix.** Such a sensor sends that wave in its own turn, if it ended the last round without a way. It costs one short broadcast for each window while
it is cut off, and one more when it has just come back. Over 24 pairs of moves the longest recovery fell from over 80 rounds to 37, and the readings lost by two thirds.

**Test.** `test_a_gateway_that_is_moved_again_before_a_new_tree_has_grown_is_joined`. No attempt failed.
