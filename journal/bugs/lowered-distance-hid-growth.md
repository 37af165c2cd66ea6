# A revision that lowered an outlier's distance hid its later growth

**Found by** a model testing the alarms.

**How it showed.** An alarm rose at a distance of 600, and a new zero left it listed at 97. It crept on to 1,051, and nobody was paged.

**Cause.** A revision could raise the size from which growth is counted, but never lower it.

**Fix.** The size follows whatever part of the distance's change the sensor's own move does not explain, in both directions.

**Cost.** Growth that was under a doubling before such a revision can be over one afterwards, and then pages.

**Test.** `test_a_revision_that_lowers_a_distance_hides_no_later_growth`.
