# A TOA5 field such as `H8_Avg` left its sensor unreached without a word

**Found by** a model testing the feed.

**How it showed.** H8 was unreached, and no warning named the field.

**Cause.** Fields that feed no sensor are usual, and were all passed over.

**Fix.** One that is a sensor's name with a suffix is held and named.

**Cost.** None is known.

**Test.** `test_a_toa5_field_that_is_nearly_a_sensor_s_name_is_named`.

**Attempts that failed.** None.
