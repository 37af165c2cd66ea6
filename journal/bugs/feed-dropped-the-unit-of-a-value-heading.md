# The feed compared `value (V)` with `value (mV)`

**Found by** a model testing the feed.

**How it showed.** One gauge sent volts among seven that sent millivolts, and its false alarm latched.

**Cause.** Labels were taken only from a wide table's headings and from a column of units. A long file has one heading for all values, which cannot differ until several loggers feed one site.

**Fix.** The unit in or under a long table's `value` heading is that of each sensor in it, and is held against its channel's.

**Cost.** None.

**Test.** `test_a_reading_whose_value_is_headed_with_another_unit_is_held`.
