# An upgrade saved late verdicts twice

**Found by** a model testing the latest fixes to the feed.

**How it showed.** While stations of 0.5.0 ran beside later ones, 10 of 26 late verdicts of second records were saved twice.

**Cause.** [An earlier fix](a-second-record-was-confirmed-and-not-saved.md) made the digest cover a verdict's values, so the two releases gave one verdict two ids.

**Fix.** The values count only if the verdict has `by_values`. A feed of 0.5.0 never sets that, and the feed is upgraded after the stations.

**Cost.** Such a verdict has up to two more bytes at its end, which 0.5.0 reads past. A feed that is upgraded before the stations can still cause doubles.

**Test.** `test_a_second_record_from_a_feed_of_0_5_0_has_that_release_s_digest`.
