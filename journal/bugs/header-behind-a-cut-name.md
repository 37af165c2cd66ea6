# A header behind a cut name held all later lines

**Found by** a model testing the feed.

**How it showed.** A long file's lines began with the sensor. The logger died after `Ha`, and wrote its header behind that. No later line was judged.

**Cause.** The rest of a cut line was known only by a number in it.

**Fix.** It is also known by beginning as one of the table's records does, or as a sensor's name in that column.

**Cost.** None.

**Test.** `test_a_header_counts_though_it_follows_a_line_that_was_cut_within_a_name`.
