# One `ERR` after a rotation lost the whole new file

**Found by** a model testing the feed.

**How it showed.** Every line of a file without a header was held, as it had "no header row".

**Cause.** A first line that was no perfect record began a new head, and that guess was stored for good.

**Fix.** Each new file has an opening, and remembers the head before it. The opening counts only if it has a header, which is asked anew at each reading. So a remark that looks like a header costs nothing either.

**Cost.** None is known.

**Test.** `test_whatever_a_headless_file_begins_with_its_records_keep_the_head_before`, `test_a_remark_that_looks_like_a_header_costs_no_later_line`.

**Attempts that failed.** Taking any wide line of mostly words for a header failed in the trials, on a long record whose time was damaged.
