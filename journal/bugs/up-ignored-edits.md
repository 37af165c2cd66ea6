# `up` ignored an undone edit, and skipped records, without a word

## Found by

A model reading the project's records.

## How it showed

A threshold that was edited back to an earlier value stayed as it was. On a logger's next download, as many records
were skipped as the log had rounds.

## Cause

A folder that matches any revision counts as unedited, so that an old copy undoes nothing. Rounds go on by number,
whatever the file's times.

## Fix

`up` says that an edit back is not in force, with the cure. For readings with dates it works out the round of the file's
first record from the log's last time, and hands that to every process as `first_round` in the cluster file. Where the
downloads leave time between them, one refused round is spent on the sensors' reboot. A file that ends before the log is
noted and not played. A new `time_zone` still dates the same records anew.

[The readings in the log](download-taken-for-mended-file.md) tell a new download from a mended `start_time`.
Without `up`, [the stations check the place](next-download-skipped-without-up.md).

## Test

`tests/launch/test_next_download.py`.

## Attempts that failed

Refusing such a file would also stop a log whose file is now read more rightly than when it began. Playing its first
record in the very next round lost that record to the reboot. Guessing from the times alone whether a new `start_time` meant
a new file, as a model testing `up` showed, replayed a file whose year was mended, skipped an overlapping download, and
played nothing more of a numbered file of 0.2.0. A digest of the file's first bytes missed a new download behind a long header, and
took the same file, saved again, for a new one.
