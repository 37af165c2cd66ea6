# One unreadable gauge took every sensor's readings

## Found by

A model testing the operator's tools.

## How it showed

Once `[readings]` had been revised, an added gauge with one `ERR` left all sensors without a reading.

## Cause

A host fell back on its earlier copy only under revision 0's settings.

## Fix and cost

It falls back under any. A host that starts afterwards reads only revision 0's sensors until the file is mended.

## Test

`test_a_gauge_that_cannot_be_read_costs_the_others_nothing_under_revised_settings`.

## Attempts that failed

None.
