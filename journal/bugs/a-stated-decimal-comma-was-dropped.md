# A stated decimal comma was dropped

**Found by** a model testing the feed.

**How it showed.** A lone logger parted its quoted cells by commas. With `decimal_mark = ","`, its `1.002` was judged as 1.0, and paged.

**Cause.** The first fix for [another bug](one-loggers-decimal-mark-misread-another.md) overruled the setting whenever the lines at hand had no decimal comma.

**Fix.** The setting counts for a table that has every sensor, and for a logger that has once shown a comma. Otherwise such a number is held, and waits until its logger shows a mark.

**Test.** `test_a_stated_decimal_comma_counts_for_a_logger_that_has_every_sensor` and `test_a_logger_that_shows_the_stated_decimal_comma_has_it_in_earlier_and_later_lines`.
