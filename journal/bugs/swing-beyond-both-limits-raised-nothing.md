# A reading that swung beyond both limits raised nothing

**Found by** a model testing the paging on running clusters.

**How it showed.** A deck read beyond `high`, beyond `low` and within them in turn. Two rounds in three were beyond a limit, and no alarm rose.

**Cause.** Each limit had its own count, to which a round beyond the other was a good one.

**Fix.** A further track counts the rounds beyond any limit. A sensor that is due by it rises for the limit that it is then beyond.

**Cost.** One more track for each sensor that is beyond a limit.

**Attempts that failed.** None. Taking the other side's rounds for unknown was weighed. It misses a swing that is within the limits in every other round.

**Test.** `test_a_reading_that_swings_beyond_both_limits_in_turn_alarms_once`.
