# Tables as people and loggers save them

## How we knew that the first rules were wrong

Small files modelled on real exports were misread without a word: one typo made every `1.234` into 1234, a
first record half an interval off the grid lost every second record, `21.04.08` made midnight last a year, and
two loggers with one name became one. `readings.csv` and the importer each had their own way to put times on
rounds, and each failed where the other worked. They now share `times.py`, `timeline.py` and `cells.py`.

## Numbers that can be read two ways

`1,234` and `1.234` are the only spellings with two readings, and a wrong guess is a factor of 1,000.

1. By separator alone. It misreads a semicolon file with decimal points.
2. Refuse every such cell. It refuses a clean file that has three decimals.
3. Follow the decimal mark of the file's other numbers. This was the first choice, and a single `12,5` then
   rescaled the whole file, or only its later batches. A majority vote would still rescale a slip the other way.
4. A mark groups thousands only on proof, such as `1.234,5`, or if the site says so. This was chosen. It refuses
   `1,234` beside `2.5`, which rule 3 read rightly.

It can still be wrong: a semicolon file whose only marks are commas between thousands reads as decimals.

Dates were once let through in either order if the gaps came out the same. Rounds now bear their dates, so
every order that fits must give the same ones.

## Hourly records

A radio round is at most 120 s, because of the mesh's clocks.

| | 200 hourly records | 1,272 daily records | |
|---|---|---|---|
| a round every 30 s, most of them empty | 23,881 rounds | 3,660,481 rounds | every sensor raises a "no reading" alarm between records |
| a round for each record, dated by the records | 200 | 1,272 | chosen; a round's time is no longer `round_seconds` after the last |

At first it applied by itself only beyond 120 s, where no `round_seconds` could match. Below that an empty round may be
what the author meant, so there was a note, until [such files too got a round for each record](site-one-meaning.md#whole-rounds). The importer writes `round` beside `time`, which states the
interval without editing anyone's `site.toml`.

The interval is taken within one sensor's records. Taken from all the file's times, three loggers 20 minutes
apart would each get rounds of their own, and never be compared.

## Where the grid lies

Counting from the earliest record fails when other records fall halfway between rounds: with halves to even
they pair off, and with jitter they do so at random. Halves now go to the earlier round. If every series keeps
to one phase, that is the grid. If not, and the plain grid would pass over a record, ten shifts are tried. The
plain grid stays wherever it loses nothing, since that is the documented rule.

That needs every time before any row is placed. The file used to be parsed twice; its batches now wait in a
scratch file. A long CSV of 1.8 million timed rows fell from 18.5 to 10.7 CPU seconds. A timed Parquet file of 16
million, whose first pass read one column, rose from 8.6 to 9.7.

## Libraries

CSV goes through the standard library, for row numbers that match a spreadsheet's despite titles, blank rows
and quoted line ends, and so that only Parquet needs Polars ([site-loading.md](site-loading.md)).

Text is UTF-8, or has a byte-order mark, or the site names its encoding. charset-normalizer used to tell it. Its own
ranking was wrong on 201 of 1,500 small rosters with names such as `µε` and `−1.5`. A ranking of our own mended those,
and read Windows-1250 as Windows-1252 without a word: every such file is valid in both. Stored revisions from that time
are still read as they were then.

dateutil reads only dates with a month's name. Given whole stamps it reads `GMT+1` as an hour behind, ignores
`CET`, and fills in a missing day from today's date. Dates in figures go to `strptime`, once for each order.

## What rewritten samples found

Samples were rewritten one change at a time, and the parsed site was compared.

| found | kind | now |
|---|---|---|
| a row of totals in `gateways.csv` became a gateway called `Total` | silent | refused by name |
| a no-break space made a different sensor name | silent | read as a space |
| a quote left open swallowed the rows after it (found by reading) | silent | refused |
| a `Remarks` column, a row of units, a blank row in a TOA5 header | refused | read |

With the present rules, 373 rewritings of seven samples gave no silent misreading. Still refused, with the row:
accountants' negatives such as `(7)`, spreadsheet errors such as `#DIV/0!`, and dates left as serial numbers.

## Settings in place of guesses

Seventeen more exports were misread or refused. Each earlier guess had been right for one logger and wrong for
another: "no country writes month.day.year" (one logger does), "a bare number is seconds", "a heading with `GMT` in it
is UTC" (`GMT + 2`).

| option | |
|---|---|
| a reader for each logger | catman, LabVIEW, MATLAB and HOBO here alone, each with versions and languages that we have no samples of |
| require a full description of every file | safe, but a clean file would need five settings |
| read what can mean one thing, and refuse the rest with the name of a setting | chosen. Nine settings read all of them, and none names a logger |

- **Cut records.** A row that was cut looks like one whose empty cells were trimmed. Dropping every short row would
  empty a file in which the last sensor died. So the last cell must be shorter than its like above too. Comparing with
  one row dropped a whole `-600.9` after `-601.25`, so it is ten. A cut that leaves the cell that long is read, with a note.
- **Markers.** Taking -9999 for no reading would hide a true one, and refusing it everywhere would stop a channel whose
  values pass through it. It is refused where it lies beyond the rest. 9999 is only noted: a saturated converter gives it.
- **Milliseconds.** `%f` was the obvious way to read their column, and reads `50` as half a second.
- **Days.** Four decimals of a day are 8.64 s, so half-hourly records seemed 1,797 s apart. They are put on whole
  minutes or seconds if those round to what is written.
