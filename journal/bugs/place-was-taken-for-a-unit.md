# A place such as N was taken for a unit

**Found by.** A model testing the fixes to downloads and baselines.

**How it showed.** A file with a row of units and a row of sides, N or S, was refused.

**Cause.** The fix for hidden units counted every label of a column that can be a unit.

**Fix.** A single letter counts only if no longer label of its column is a unit.

**Cost.** A column whose only such label is a place still needs `ignore_units`.

**Test.** `test_a_place_s_letter_beside_a_unit_is_no_second_unit`.

**Attempts that failed.** None.
