# New zeros for all 6,000 sensors keep most of them out for a quarter of an hour

**Found by.** A model reviewing the tests.

**How it showed.** 28 were covered in the revision's fourth round, where 0.3.0 covered over 2,000. It took 27 rounds to reach 99%. Even one
letter first leaves three rounds after its revision.

**Cause.** Each sensor needs a letter of its own, and letters share the planned mesh's slow downlink.

**Fix.** Open.

**Cost.** None.

**Test.** `test_a_third_of_a_bridge_is_covered_by_the_fourth_round_of_new_zeros_for_all` and
`test_the_first_letter_leaves_in_the_revisions_round`, as known issues.

**Attempts that failed.** None was made.
