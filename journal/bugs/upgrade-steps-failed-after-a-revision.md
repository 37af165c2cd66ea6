# Three upgrade steps failed when they were followed

## Found by

A model testing the operator's tools, which followed the changelog on folders of 0.2.0.

## How it showed

1. A revision of 0.2.0 had set `missing`, and the file held -9999 too. With that added to the folder's list, every sensor
   had no reading until the next revision.
2. For a logger that changed its rate, stating the log's own `interval_seconds` made `up` refuse to start.
3. `start_time` and `interval_seconds`, which a revision had put on numbered rounds, could not be taken off again.

## Cause

1. The saved revision's list replaced the folder's, and the guard for markers refused the file under it.
2. The stated interval was compared with what today's file gives, which need not be what the log has.
3. Another interval counted as other rounds, though numbered records keep their rounds.

## Fix and cost

1. A file that a saved revision cannot read is read with the folder's markers too.
2. The folder may state any interval for a file with dates, and `up` joins it to the log by those.
3. On numbered rounds the interval only dates them, so it may change.

A file of elapsed times still cannot change its interval, as nothing shows where it would join the log.

## Test

The last two of `tests/site/test_revised_readings.py`, and
`test_the_folder_can_state_the_interval_of_a_logger_that_changed_its_rate`.

## Attempts that failed

None.

In the third case the rounds between the upgrade and the revision still get the stated dates. So the changelog has the
revision made first.
