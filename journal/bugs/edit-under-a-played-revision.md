# `up` passed over edits that concern a played revision

## Found by

A model testing the operator's tools.

## How it showed

A new zero in `sensors.csv` had no effect, without a word, where a played `revisions/3/` had that file. An edit of the
played file had none either.

## Cause

Played files lie on top of the folder's own, and a folder whose own files were unchanged counted as unedited.

## Fix and cost

An edit of a played file is saved. An edit of the file that it replaces gets a note.

## Test

`test_an_edit_of_a_played_revision_counts_and_one_of_the_file_that_it_replaces_is_named`.

## Attempts that failed

None.
