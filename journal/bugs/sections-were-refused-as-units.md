# The names of sections were refused as units

**Found by.** A model testing downloads.

**How it showed.** Files with the labels `MS2` or `MS-2`, or with `FT` or `in` above a row of units, were refused.

**Cause.** The spelling `m s-2` was matched after case and hyphens were dropped. Only single letters gave way to a row of units.

**Fix.** That spelling needs lower case and its minus sign. `in` and `ft` give way to another unit of the same column.

**Cost.** A column headed `A (in)` above `mm` is read as millimetres.

**Test.** `test_the_names_of_sections_and_places_are_not_taken_for_units`.

**Attempts that failed.** None.
