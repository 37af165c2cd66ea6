# A range revised amid a file misled the tally (partly open)

**Found by.** A model testing downloads.

**How it showed.** After a range was widened, a grown file was asked about for readings that had been judged. After one was narrowed, mended values were passed over unasked.

**Cause.** The file was read anew only for other sensors or `[readings]`, though `range` and `per_kelvin` also decide which values are usable.

**Fix.** The tally is renewed when those change.

**Cost.** The file is read once more for such a revision. The tally counts the revision from when it is saved, some rounds before it takes effect.
So values that only the old range kept out of those rounds are no longer asked about.

**Test.** `test_values_that_a_range_widened_amid_a_file_has_let_in_are_not_asked_about` and `test_mended_values_that_a_range_narrowed_amid_a_file_kept_out_are_asked_about`.
`test_a_mended_value_from_just_before_a_wider_range_took_effect_is_asked_about` is expected to fail.

**Attempts that failed.** None.
