# With the topics `pier/+` and `pier/#`, every reading was dropped

**Found by** a model that tried to break the feed's redesign.

**How it showed.** No round was judged, with no warning.

**Cause.** A `+` matched the other topic's `#`, so each topic counted as the narrower.

**Fix.** A `#` stands for any number of levels in that test. It has no known cost, and no attempt failed.

**Test.** `test_a_reading_whose_topic_the_temperatures_wildcard_covers_is_judged`.
