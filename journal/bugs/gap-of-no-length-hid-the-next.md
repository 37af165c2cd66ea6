# A report said "0 gaps, 9 s in all"

**Found by** a model testing reports on rounds that share a time.

**Cause.** A gap counts unless another ends where it begins. One of no length ends where it begins itself, and so hid both itself and the next.

**Fix and cost.** Only the ends of gaps that have a length count. It costs nothing.

**Test.** `test_a_gap_of_no_length_hides_none_that_begins_with_it`.

**Attempts that failed.** None.
