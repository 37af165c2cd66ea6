# An encoding for the readings renamed sensors

## Found by

A model testing the operator's tools.

## How it showed

With a Windows-1252 download, the advised `encoding` also applied to a UTF-8 roster. `up` retired the cracked Süd-07
and cleared its alarm.

## Cause

UTF-8 is valid in Windows-1252 too, and nothing said so.

## Fix

A roster that is valid UTF-8, and reads otherwise under the setting, is refused. Saved revisions are exempt. Names in
the other tables must match the roster's, so those need no check.

## Test

`test_an_encoding_for_the_readings_never_renames_sensors_but_saved_revisions_open`.

## Attempts that failed

None.
