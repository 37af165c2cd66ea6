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

`up` says both, with the cure. The download's first records are still not played.

## Test

`tests/launch/test_next_download.py`.

## Attempts that failed

Refusing such a file would also stop a log whose file is now read more rightly than when it began. Playing it on the
log's own times needs hosts to learn those from the log, which was not built.
