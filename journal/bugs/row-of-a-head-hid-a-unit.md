# One more row under the header hid two units in a channel

**Found by.** A model testing the commands as a user.

**How it showed.** Half of a channel was headed `(mm/m)`. With a row `Avg` under the header, `run` took it without a word, and missed a
jump of 30 thresholds. Temperatures in °F passed in the same way.

**Cause.** A column's unit was its cell in the first row under the header, whatever that said.

**Fix.** Every row of the head counts, and the heading too. Whatever is known to be a unit comes before other words. The note on
different units is also no longer given for two spellings of one.

**Cost.** A column whose head names two units is refused until `ignore_units` lists one.

**Test.** `test_no_other_row_of_the_head_hides_a_unit`.
