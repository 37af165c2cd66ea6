# A gateway lived on without a connection whose task had failed

**Found by** a model reviewing the code.

**How it showed.** Only by reading. A failed redial or beat on the thread of a gateway's or a feed's connections was logged, and the program went on without it. An unforeseen failure in writing a kept file or a scratch file was not even logged.

**Cause.** That thread has a loop of its own, without the process's handler. The writers' futures were dropped.

**Fix.** The thread passes its failures to the caller's loop. The writers use `Threads.later`, which logs them.

**Cost.** None.

**Test.** `tests/runtime/test_failures.py`.

**Attempts that failed.** None.
