# An edit of the folder undid its played revisions

## Found by

A model testing the operator's tools.

## How it showed

After `revisions/3/` had set a zero, any edit between two starts of `up` set it back, and the sensor alarmed.

## Cause

`up` saved the folder's base files whole.

## Fix and cost

The files of the played `revisions/` stay on top, as in `run`.

## Test

`test_an_edit_of_the_folder_does_not_undo_its_played_revisions`.

## Attempts that failed

None.
