# A heading's zone was passed over

**Found by** a model testing the feed.

**How it showed.** Times under `time (America/New_York)` or `utcTime` were read in the zone of `time_zone`, hours off.

**Cause.** Only an offset, or `UTC` as a word of its own, counted as a zone.

**Fix.** Both now count. A heading that may mean several zones, such as `EST` or `UTC-3.5`, is still decided by `time_zone`, as that is how the reader asks about it.

**Cost.** Files with such a heading get other times than before.

**Test.** `test_a_heading_s_zone_counts_though_it_is_a_place_or_part_of_a_word`.

**Still open.** Such a heading gives way even to a `time_zone` that it cannot mean, as `EST` does to Athens, and nothing says so. No fix was tried. One could refuse a zone that fits
no reading of the heading. `test_a_heading_does_not_give_way_to_a_time_zone_that_it_cannot_mean` is expected to fail.
