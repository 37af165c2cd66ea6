# A remark that began with `Time` held all later lines

**Found by** a model testing the fixes of the feed.

**How it showed.** After `Time synchronised, source NTP, offset 0.3 s`, no record of a long file was judged.

**Cause.** [A fix](feed-read-on-under-an-old-head.md) took any cell that begins with that word for a new header's.

**Fix.** Only a single word counts so, and only in a wide table.

**Cost.** None is known.

**Test.** `test_a_remark_about_the_time_costs_no_later_line`.
