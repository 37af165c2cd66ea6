# Another logger's rotated file was judged as the fed file's own

**Found by** a model that tried to break the feed's redesign.

**How it showed.** `pier2.csv.1` was read as a copy of `pier.csv`, and a false alarm latched. Likewise a link's `Table2` was read as its `Table1`, so temperatures were judged as strain.

**Cause.** The fix for numbered copies compared names with all their digits taken out.

**Fix.** Only numbers after the followed file's own stem may differ. For a link, only those in which its two targets differ may. It has no known cost, and no attempt failed.

**Test.** `test_a_neighbour_that_is_rotated_too_is_no_copy`, `test_a_link_s_missed_day_is_read_but_not_another_table_s`.
