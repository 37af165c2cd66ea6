# Records were taken for titles, the header or units

## Found by

A model testing the input files.

## How it showed

A long file with its own headings lost its first 59 readings, and joined downloads their first days. A file without a
header lost its first record. First records of NaN were taken for units, so that every later one was dated too early.
A stray quote in a note took in the records below it. None gave a note.

## Cause

The search for the header ignored `headings` and `time_column`, and fell back on the last row that named a sensor, as
every record of a long file does. Nothing looked at the rows that were passed over.

## Fix

The search ranks rows under the site's settings, and takes the first of the best. Once the columns are known, every
row of the head is tried as a record: it is then read, noted or refused. The cost is that a file without times whose
first row has only dashes or empty cells needs `first_row`.

## Test

`tests/readings/test_heads.py`.

## Attempts that failed

None.
