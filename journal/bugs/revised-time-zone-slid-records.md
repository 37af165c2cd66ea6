# A revised time zone skipped records, or judged them twice

## Found by

Models testing the clients and the operator's tools.

## How it showed

After `time_zone` was set, as a note advises, two hours of records were never judged, or were judged again. A revised
`start_time` did nothing.

## Cause

The fix for one grid of rounds kept revision 0's times, so new settings slid the records along them.

## Fix and cost

The rounds are those of revision 0's sensors under each revision's own settings. So the same records are dated anew, and
the log's times jump, as they did in 0.2.0. Settings that give more or fewer rounds are refused.

## Test

`test_a_revised_time_zone_dates_the_same_records_anew`. A revised order of day and month is now such a new dating, so
the test of refusals uses `first_row` in its place.

## Attempts that failed

The first version ended a station that had no room to read the file again. That station now keeps its folder's dates, and logs it.
