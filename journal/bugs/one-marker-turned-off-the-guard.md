# One listed marker let all others through

**Found by.** A model testing the input files.

**How it showed.** With `missing = ["ERR"]`, as the refusal had advised, -9999 was saved as an outlier.

**Cause.** Any list turned off the guard for the usual markers.

**Fix.** Only an empty list does, and the advice names all the markers that were found. The cost: beside a list, a true
-999 that stands apart must be written `-999.0001`.

**Test.** `tests/readings/test_doubts.py`.
