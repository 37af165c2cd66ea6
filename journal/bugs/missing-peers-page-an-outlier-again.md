# Peers without a reading page an unmoved outlier again (open)

**Found by** a model testing the new rule for growth.

**How it showed.** An acknowledged outlier lay 1.5 d from four gauges. When those gave blank cells, its distance grew and it paged again.

**Cause.** A certain listing is sure to be an outlier's, but its distance may still be longer for the missing sensors.

**Fix and cost.** None yet. Demanding as many readings as at the mark would silence real growth for good after any sensor's death, and a missed page is worse than a repeated one.

**Test.** `test_an_outlier_that_has_not_moved_does_not_page_again_when_its_peers_give_no_reading`.
