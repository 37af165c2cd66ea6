# A damaged call made a relay listen beyond its round

**Found by** `test_damaged_frames_crash_no_node`, on seed 6, once other changes had moved its random draws.

**How it showed.** The simulator stopped, as a sensor took a reading for a round that had long begun.

**Cause.** A relay whose report had left the installed trunk listened for further callers until the time that the call gave, whatever that was.

**Fix.** It listens no longer than the round is busy.

**Cost.** None.

**Test.** The one above.
