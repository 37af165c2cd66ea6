# A count was dropped before its late listing came

**Found by** [the seeded records](../late-alarms.md), in 2 of 2,000 seeds, once they allowed a page ten rounds less.

**How it showed.** A sensor was listed, unreached, sound twice and listed twice. The missing record then came and listed it too. In time that raises an alarm, but none rose.

**Cause.** The track was dropped when its count reached zero, as its listings and gaps were too few for a spell. That left out the listings still to come.

**Fix.** A track with a gap is kept until enough sound rounds part it from whatever follows. That costs such a track up to ten more rounds in memory.
This holds for outliers and limits. Tried for lacking readings too, it made a station's index grow on a patchy site. So a late verdict can still delay a `no_reading` alarm of a gauge that flickers.
`test_a_late_verdict_keeps_a_count_of_lacking_readings_going` is expected to fail.

**Test.** `test_a_late_listing_keeps_a_count_going_that_sound_rounds_seemed_to_have_ended`.
