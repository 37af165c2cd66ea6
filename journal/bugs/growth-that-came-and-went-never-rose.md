# Growth that showed in two rounds of three paged nobody

**Found by** a model testing the paging on running clusters.

**How it showed.** An acknowledged outlier became 50 times worse in two rounds of every three, as a crack that opens under load. Its alarm stayed `standing`.

**Cause.** Growth needed `on_rounds` listings in a row, unlike every other count. One listing at the old size wiped it.

**Fix.** Such a listing takes back half of one, as a good round does elsewhere.

**Cost.** Heavy traffic can raise a slight outlier again sooner. [The design's file](../growth-in-order.md) has the figures.

**Attempts that failed.** None.

**Test.** `test_growth_that_shows_in_over_a_third_of_the_rounds_raises_the_alarm_again_once`.
