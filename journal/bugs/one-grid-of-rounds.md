# A revision put the readings on other rounds, and unchecked

## Found by

Models testing verdicts, the operator's tools and the input files.

## How it showed

After a gauge with a faster logger was added, every round judged another hour's readings. An added gauge's -9999 was an
outlier, and its `ERR` killed the host. A revised `[readings] missing` was confirmed and had no effect.

## Cause

The file was copied twice: as steps for revision 0, with checks, and as raw values for later revisions, without any.
Each copy found its own grid of rounds, and both used the folder's `[readings]`.

## Fix and cost

There is one kind of copy, of raw values, always checked. A revision's copy is made by its own `[readings]` on revision
0's rounds, and before it is saved. Stations date rounds by the log's revision 0 too, so an edited folder does not move
them. The copy takes 9 bytes a reading in place of 5, or 12 in place of 8 with times. `interval_seconds` cannot be
revised.

## Test

`tests/site/test_revised_readings.py`.

## Attempts that failed

None.
