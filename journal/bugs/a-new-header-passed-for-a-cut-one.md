# A new header passed for a cut one

**Found by** a model testing the feed as its users would.

**How it showed.** Three new headers were misread. One had a gauge fewer, above records that end in a comma. One followed a title such as `Site,Pier`, and its first record came later. Both left the old header in force. The third had a new first column, which was cut off.

**Cause.** A header that is narrower than its records is taken for a remark, but empty cells counted, and the search ended at the first such line. Whatever stood before the old header was taken for a cut line's rest.

**Fix.** Only filled cells count, a line that has moved a heading is no remark, and the search goes on to the first record. The text before an old header stays if the records' time has moved by as many columns.

**Test.** `test_a_new_header_is_taken_for_no_cut_one_and_no_remark`.
