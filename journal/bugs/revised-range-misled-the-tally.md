# A range revised amid a file misled the tally

**Found by.** A model testing downloads.

**How it showed.** After a range was widened, a grown file was asked about for readings that had been judged. After one was narrowed, mended values were passed over unasked.

**Cause.** The file was read anew only for other sensors or `[readings]`, though `range` and `per_kelvin` also decide which values are usable.

**Fix.** The tally is renewed from the round in which the host first plays such a revision.

**Cost.** The file is read once more for such a revision.

**Test.** `test_values_that_a_range_widened_amid_a_file_has_let_in_are_not_asked_about` and `test_mended_values_that_a_range_narrowed_amid_a_file_kept_out_are_asked_about`.
`test_a_mended_value_from_just_before_a_wider_range_took_effect_is_asked_about` and
`test_a_host_that_starts_before_a_wider_range_takes_effect_tallies_by_the_old_one` hold the round.

**Attempts that failed.** The first fix counted a revision from when it was saved. Values that the old range still kept out of the next rounds were then not asked about.
