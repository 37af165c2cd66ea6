# An upgrade dropped the folder's `[readings]`

## Found by

A model testing the upgrade.

## How it showed

A cluster that was started by hand had `missing` in its folder and not in its log. After the upgrade no sensor had a
reading, or a marker was an outlier.

## Cause

The fix for revised settings made hosts read by the log alone.

## Fix and cost

The folder's settings hold in whatever no revision has changed. It costs nothing.

## Test

`test_the_folder_says_how_to_read_its_file_until_a_revision_does`.

## Attempts that failed

None.
