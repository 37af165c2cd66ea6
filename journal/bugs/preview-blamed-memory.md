# Any end of a revision's check was blamed on memory

## Found by

Models testing the stations and the clients.

## How it showed

A stop by systemd, or an empty `folder`, gave 422 `cannot be read within the limit of 512 MiB`.

## Cause

Every exit without an answer counted as a failed allocation. An empty name made the reader look for a folder on the
disk.

## Fix and cost

A check that is ended from outside gives 503, and one that fails gives 500 with its traceback in the log. A nameless
folder is `site`.

## Test

The last two tests of `tests/station/test_playable.py`.

## Attempts that failed

None.
