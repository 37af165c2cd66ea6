# A region that missed a census lost all its measurements

**Found by** a model playing a bridge whose links sag.

**How it showed.** The order for a census reached 1,248 of 2,500 sensors. The next schedule for the others rested on the survey alone.

**Cause.** A sensor without the order sends no probes, so the gateway forgot the counts of all its links. It did so even where the other end had not listened either.

**Fix.** It forgets only the links whose other end took part.

**Cost.** None is known. The gain was not played.

**Test.** `test_a_region_that_misses_a_census_keeps_what_was_known_of_its_links`.
