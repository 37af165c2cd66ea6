# `calibrate --from` wrote zeros in the old unit

**Found by** a model using the product as an engineer.

**How it showed.** After the folder's unit was changed from mm to µm, it wrote zeros of 640 for gauges that would read 640,000.

**Cause.** Units were compared only between saved revisions, and by the channel's name.

**Fix and cost.** Each sensor's saved unit is compared with the folder's, for `tune` and for learned lines too, and a difference is refused. Revisions within the period are compared by sensor, which reads one layout for each.

**Test.** `test_medians_in_another_unit_than_the_folders_are_refused`.
