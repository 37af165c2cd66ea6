# `calibrate` deleted a table's title and remarks

**Found by.** A model testing the commands as a user.

**How it showed.** It overwrote the engineer's `sensors.csv` without its title, and without a remark in a column that had no heading.

**Cause.** It copied only the columns with a heading.

**Fix.** It keeps the titles, the rows of units and every column, in their order.

**Test.** `test_the_roster_keeps_its_other_columns_and_channels_however_it_was_saved`.
