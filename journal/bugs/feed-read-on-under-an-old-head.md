# The feed saw that a header had changed, and read on under the old one

**Found by** a model testing the feed.

**How it showed.** A logger was stopped within a line, and began again with its columns in another order. A slack hanger's readings were saved as a sound one's.

**Cause.** Only a line that ranked as a whole header, or had the time's old heading in its place, ended the old head.

**Fix.** Any line as wide as the table that has its headings in another order ends it, and so does one that heads a time in the old place. The rest of a cut line before a header is passed over. Records under a head that cannot be read are held.

**Cost.** None is known.

**Test.** `test_a_new_header_counts_though_the_rest_of_a_cut_line_comes_before_it`, `test_no_record_below_another_header_in_the_same_file_is_read_under_the_old_one`.
