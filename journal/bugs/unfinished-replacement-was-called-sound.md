# `verify` called an unfinished replacement sound, and `backup` copied it

**Found by** a model fixing the stations.

**How it showed.** After an interrupted `replace-station --accept-loss`, both commands passed a folder on which
[no station starts](station-started-on-an-unfinished-replacement.md).

**Cause.** Only a station's start read the mark `unfinished`.

**Fix and cost.** `verify` reports the mark as a fault, and says to repeat the command. `backup` checks its copy with `verify`, so it refuses. It costs one read.

**Test.** `test_an_interrupted_try_is_neither_sound_nor_backed_up`.

**Attempts that failed.** None.
