# The report promised to catch a rise that leaves the range

**Found by.** A model testing the clients.

**How it showed.** Hangers read 900, `range` ended at 1,000, and d was 200. The report said that a rise of 200 would be caught, but that is
no reading.

**Cause.** Only limits were held against the range.

**Fix.** Every change is held against it, less the median zero of the channel. That replaces the rule for limits.

**Cost.** Where zeros differ widely, the figure is that of a typical sensor.

**Test.** `test_no_catch_is_promised_of_an_outlier_outside_the_range`.

**Attempts that failed.** None.
