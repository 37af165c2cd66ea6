# The heading `Time (BST/GMT)` overruled the stated zone

**Found by.** A model testing the input files.

**How it showed.** Summer readings were dated an hour late, though `time_zone` was `Europe/London`.

**Cause.** Whatever stood before GMT was passed over.

**Fix.** A zone that follows another settles nothing. Where a clear heading does overrule `time_zone`, that is noted.

**Test.** `tests/readings/test_doubts.py`.
