# A count was dropped before its late listing came

**Found by** [the seeded records](../late-alarms.md), in 2 of 2,000 seeds, once they allowed a page ten rounds less.

**How it showed.** A sensor was listed, unreached, sound twice and listed twice. The missing record then came and listed it too. In time that raises an alarm, but none rose.

**Cause.** The track was dropped when its count reached zero, as its listings and gaps were too few for a spell. That left out the listings still to come.

**Fix.** A track is kept for as long as it could matter at worst, which is if the condition was present in all its gaps. That costs such a track some more rounds in memory.

**Attempts that failed.** Keeping every track that has a gap, until enough sound rounds had parted it from whatever follows. For lacking readings that made a station's index grow on a patchy site.
Leaving those out delayed the alarm of a gauge that flickers.

**Test.** `test_a_late_listing_keeps_a_count_going_that_sound_rounds_seemed_to_have_ended` and `test_a_late_verdict_keeps_a_count_of_lacking_readings_going`.
