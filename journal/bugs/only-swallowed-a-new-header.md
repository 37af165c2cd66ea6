# `only` swallowed a new header

**Found by** a model testing the feed as its users would.

**How it showed.** A logger wrote a new header into its file, with the columns turned. `only` passed that over as an unwanted record, and all later values were saved as other sensors'. It also passed over `0.0` where it said `0`.

**Cause.** A line that was passed over counted as a record, and so was not tested for a header. A table's cell was compared as text.

**Fix.** Such a line is tested unless it has a time. A number in `only` fits any spelling.

**Test.** `test_only_does_not_pass_a_new_header_over`, `test_a_number_in_only_fits_however_it_is_spelt`.
