# The report of a failed test could end the whole run of tests

**Found by.** A model running the tests under load.

**How it showed.** A worker died with `SystemError: AST constructor recursion depth mismatch`, on a busy machine and amid many failures. An
expected failure is reported in the same way.

**Cause.** pytest parses a test's source for its report. Python 3.11 keeps that parser's depth in one place, so it fails if a finalizer
parses source meanwhile, as one that prints a traceback does. Which finalizer it was is not known.

**Fix.** The garbage collector is off while a report is made.

**Cost.** None.

**Test.** None: it was seen once, and was not reproduced.

**Attempts that failed.** None.
