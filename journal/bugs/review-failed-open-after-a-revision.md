# A revision took the marks out of the review, or made them untrue

**Found by.** A model testing the clients.

**How it showed.** After `per_kelvin` went from 2 to 2.01, two broken hangers had no mark, and "Choose all" took them. A gauge that had been
replaced and zeroed was said not to have come back.

**Cause.** A move that could not be worked out counted as a return. And one sentence served both for a value that was away and for one that
could not be compared.

**Fix.** An alarm is marked unless its readings show that it is back. The mark says that the baseline or unit has changed if the saved
values look sound, or cannot be compared.

**Cost.** After a recalibration, the alarms from before it must be chosen one by one.

**Test.** `test_a_revision_takes_no_mark_away_and_makes_none_untrue`.

**Attempts that failed.** None.
