# Temperatures named by their time were judged as strain

**Found by** a model testing the feed.

**How it showed.** A link given to `--temperatures` moved on through files such as `20270109_165028.csv` in a fed folder. The earlier file was then read as strain, and paged.

**Cause.** The day was taken for a date before a name, and the time for that name. So the file no longer looked like the link's target.

**Fix.** A name that is all date and time is tried first. That costs nothing.

**Test.** `test_a_link_s_earlier_temperatures_are_no_readings_though_named_only_by_their_time`.
