# After an upgrade no station could open a saved table

**Found by.** A model testing the operator's tools.

**How it showed.** With the units row `,,m,m,m,zeroed March 2026` in revision 0, every station exited, and so did
`export`. It was never released.

**Cause.** A log keeps its tables as text. The fix for records that were taken for the head had widened the test for a
date, in every table.

**Fix.** The roster and the links go by the released rule again, and a new objection to them is a doubt, which refuses
only a table that no log has. Of 30,000 odd tables drawn at random, aa77a72 accepted 16,896. Before the fix 2,537 of
those were refused or read otherwise, and now none is. Tables that begin with NUL bytes, which only 5b05740 took, stay
refused.

**Test.** `tests/upgrade/test_saved_tables.py` keeps 517 of them, with what the releases read.
