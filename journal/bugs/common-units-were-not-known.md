# A download in a common other unit was played

**Found by.** A model testing downloads.

**How it showed.** A channel in mV took a file in µV without a word. The same went for µrad, mm/mm, inch, GPa, kips and others.

**Cause.** Those labels were not known to be units.

**Fix.** They are now, and so are other spellings of one unit, such as N/mm² for MPa.

**Cost.** A file or a feed that mixes these in one channel is now refused.

**Test.** `test_a_file_in_another_common_unit_is_refused`.

**Rarer units.** No list has them all, so a label that a whole channel has is now kept, whatever it is. A next download is refused if that label has changed,
unless it is the channel's `unit` or a known spelling of the last. A first file has no last label, and an unknown one may be a spelling, so it gets a note.
The tests are `test_a_next_download_whose_label_may_be_another_unit_is_refused` and `test_a_file_in_a_unit_that_is_not_known_to_differ_is_told_of`.

**Still open.** Despite its note, such a first file is played unconverted. `test_a_first_file_in_a_unit_that_is_not_known_to_differ_is_not_played` is expected to fail.

**Attempts that failed.** None.
