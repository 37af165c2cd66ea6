# Tables as people save them

## Numbers that can be read two ways

`1,234` and `1.234` are the only spellings with two readings, and a wrong guess is a factor of 1,000 in a
reading, which this product would then report as an outlier. Three rules were considered.

1. By separator alone: semicolons mean decimal commas. It misreads a semicolon file with decimal points.
2. Refuse every such cell. It refuses a clean file that has three decimals.
3. Follow the decimal mark that the file's other numbers show, and fall back on the separator's usual mark,
   refusing the other one. This was chosen.

It can still be wrong: a semicolon file whose only marks are commas between thousands reads as decimals. And a
file is read in batches of 60,000 cells, so evidence that comes only in a later batch does not reach back.

Dates have the same doubt between day and month, but only the gaps between times matter. Both orders are
tried, and a file is refused only if both fit and give different rounds.

## Python's `csv`, not Polars

CSV goes through the standard library, for row numbers that match a spreadsheet's despite titles, blank rows
and quoted line ends, and so that only Parquet needs Polars. A site of 720,000 readings and 47,000 links is
checked in 1.5 s and 83 MB. The cost of large files is paid once a machine ([site-loading.md](site-loading.md)).

## What rewritten samples found

Ten small samples were rewritten in 485 ways, one change at a time, and the parsed site was compared.

| found | kind | now |
|---|---|---|
| a row of totals in `gateways.csv` became a gateway called `Total` | silent | refused by name |
| a no-break space made a different sensor name | silent | read as a space |
| a `Remarks` column in wide readings | refused | noted and skipped |
| a row of units under the header | refused | skipped |
| a blank row among a TOA5 file's header rows | refused, with the wrong cause | header rows are told by having no time |

Reading the code for the same kinds found two more silent ones. A quote left open in an unread column swallowed
all the rows after it. And a TOA5 file whose blank fourth row had been dropped lost its first record.

Still refused, with the row: accountants' negatives such as `(7)`, spreadsheet errors such as `#DIV/0!`, and
dates left as serial numbers, which cannot be told from seconds elapsed.
