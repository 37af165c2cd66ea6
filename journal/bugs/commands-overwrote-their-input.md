# Commands overwrote files that they read, or that belong to a site

## Found by

A model testing the input files.

## How it showed

`import-toa5 --replace` replaced a logger's file that lay in the site as readings.csv, which two messages in turn
advised. `export --out` replaced a site's events.csv, a run's meters.csv, a link or a pipe.

## Cause

The import never compared its output with its inputs. The export guarded only six files, and only in its source's
folder.

## Fix

The import refuses. `export` and `report` share one guard, which knows the folders of sites, runs, stores and keys by
their files, and writes where a link leads.

## Test

`tests/web/test_export_target.py`, and `test_an_import_never_replaces_a_file_that_it_reads`.

## Attempts that failed

None.
