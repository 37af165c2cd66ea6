# A restart lost `saving_again`

**Found by** a model reading the project's own stated limits.

**How it showed.** A station that had sent `not_saving`, and was then restarted, never said that it was saving again. A restart is
the usual cure.

**Cause.** The open notice was held only in memory.

**Fix.** An empty file in the station's folder marks it. A station whose folder is replaced, or takes not even an empty file,
still forgets.

**Test.** `test_a_restart_loses_no_saving_again`. No attempt failed.
