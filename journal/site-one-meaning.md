# A file is read only where it has one meaning

## The problem

[The first rules](site-files.md) refused much, but still guessed in five places, and printed a note. Models that tested the readers turned each guess into a wrong result.

| guess | what it gave |
|---|---|
| A short row is whole unless its last cell is shorter than in ten rows above | A row cut to four of nine cells gave a `complete` round with three false `certain` outliers. No value was wrong: the five absent ones were the sound gauges' neighbours |
| The interval is the shortest gap that a tenth of the readings have | One sensor whose messages were stored twice gave rounds of 30 s for records of 300 s, with one reading each and no alarm. A fast half hour gave 1,501 rounds, 1,446 of them empty |
| `1,234` is decimal unless a `998` is near | Values a thousand times too small |
| 9999 and 999 are readings | False outliers |
| On a restart, any unknown name is another revision's | A misspelt sensor was never judged |

The rule is now that what has two meanings is refused, with a line of TOML to paste. The line includes what the site has set already, because
advice that replaced `headings` or `missing` led in circles. `test_damaged_exports.py` pastes it mechanically.

## Short rows

| option | result |
|---|---|
| Drop only the last cell | Leaves the false outliers, which come from the absent cells |
| Leave out every short row, with a note | Empties the rest of a file whose last gauge died, if its program drops trailing empty cells |
| Read them if all rows, or a run of rows, end in one column | Built, and taken out before it was committed. A buffer of fixed length cuts every row alike |
| Refuse until `uneven_rows` says which | Chosen. A TOA5 import needs no setting, as a logger writes every field |

A last line without its end is common in sound files, so refusing all of them was too much. It is whole if its last number has its column's usual decimals or,
without decimals, the column's greatest length. We first asked for the column's *most* decimals, and that dropped a whole `-600.9` after `-601.25`.
The price is that `-600.95` cut to `-600.9` passes where most cells have one decimal.

A line cut in its last cell and then ended cannot be told from a sound one at all. A channel's `range` is the only fact that helps. It is applied when a round is
fetched, so each revision has its own, and to real gateways' values too.

## Markers

Refusing every 999 is the pure rule, but the built-in bridge reads up to 1,050: of 300 seeds at 100 sensors and 120 rounds, 224 hold 999.0 or 999.9. So a number is doubted only if its
channel has it over twice as often as any value within 10 of it. That refused none of 1,540 bridges, of which 642 held such a number. It does catch a gauge that sticks at
-7999 among readings like it, which the old test of the values' span did not. One marker within 10 of true readings still passes for one of them.

## The interval

| option | result |
|---|---|
| Always require `interval_seconds` | Every hourly file that loads would stop |
| The finest grid that holds every record | The file with a fast half hour lies on a grid of 60 s, so it stays empty |
| The gap that most of the time goes by in | One long outage becomes the interval |
| The longest gap that is the only *rate*, where a rate is five like gaps in a row; then check that sensors share their rounds | Chosen |

We first measured other rates against the time at the usual gap alone. Among 2,000 generated files, chance runs of missed records then refused several. Short outages now count as time too, and
a run of doubled gaps among faster records is no rate. Records 60 s apart in rounds of 30 s seemed harmless, and raised a false `no_reading` alarm in round 37. They were refused at first. Giving
them a round each would have moved every event and revision of such a site in silence.

Version 0.3.0 and this one read the same 4,000 generated sites:

| files | the same | refused now | other rounds now |
|---|---|---|---|
| 2,000 in every documented shape | 2,000 | 0 | 0 |
| 2,000 with jitter, stagger, drift, absences or outages | 1,706 | 266 | 28 |

Of the refused, 249 have records 60 or 120 s apart. Those that we looked at among the rest, and among the changed, have three or six records with heavy jitter or outages. For those 0.3.0 had
found such intervals as 540 s for 600, or 30 s for a day.

## Names

A process reads its folder before it knows the log. Reading it later would have changed how every process starts. In its place, each objection to a column or a name is kept with
the recording, and raised once the revisions' names are known. That also lets a retired `Time_2` pass. An unknown name is only noted while every sensor has its reading,
so a new sensor can still get its readings before its revision.

## What it cost

The guess at cuts, the tests for thousands by column, the old search for an interval and one of two rules for AM and PM are gone. Yet `site/formats` grew from 3,610 lines to about 3,900,
where we had expected it to shrink. Zones' letters, each record's zone, joined heads and advice took more than the guesses had, and `table.py` became five modules. What is left to delete
reads files that have one meaning: the repeated autumn hour, zones in headings, and dates in any order.

CPU seconds to read a file, from three alternating runs on a shared machine:

| file | 0.3.0 | now |
|---|---|---|
| 8 sensors × 20 rounds | 0.016 to 0.021 | 0.017 to 0.028 |
| 6,000 × 500, wide | 2.5 to 3.0 | 1.4 to 1.8 |
| 600 × 2,000, long | 3.3 to 4.5 | 3.8 to 4.3 |
| 8 × 200,000, wide | 1.9 to 2.6 | 1.6 to 2.9 |
| 6,000 × 1,000, Float32 Parquet | 4.9 to 5.9 | 3.9 to 4.4 |

## A second test

Another model then read about 130 small files of its own with both versions. The rule had been applied too widely in some places, and not at all in others.

| file | the first build | now |
|---|---|---|
| Records 40 to 120 s apart, or just two hourly ones | refused | 0.3.0's rounds |
| Commas, three decimals, and values on both sides of 100 | refused as thousands | read, unless all the channel's hundreds are whole |
| A gauge that reads 960, 999 and 1,030 | refused | read, as its own values lie on both sides |
| Many short rows, or two at the end, that end with whole numbers | refused | read. A fixed buffer that always cuts between two cells would pass, and its lost sensors would alarm |
| One short row that ends `60` among values like `600.9` | refused | left out, as in 0.3.0 |
| An unended `99` after `102`, or a float with all its digits | refused | read |
| Records of 300 s, repeated 40 s later | rounds of 287 s, or of 30 s | 300 s. The gap after a repeat had passed for jitter, so repeats are now merged as far as jitter reaches |
| A fast spell, and then four slow records or some by hand | nine rounds in ten empty | refused. Three long gaps in a row are no outages |
| `mm` beside `m` in one channel | a note | refused. Refusing all differing labels would have stopped `µε` beside `ue`, and `H1 (north)` |

The false alarm of a one-minute logger came from the alarm's count, in which a good round takes back only half a bad one.

| option | result |
|---|---|
| Refuse the file | The commonest file stops loading |
| A round for each record | Moves a site's events and revisions. Used only for staggered sensors, which shorter rounds do not compare with each other |
| Save with each round that no record was due | Not built. It needs a new stored flag, and leaves out a wired logger |
| Hold the count while no sensor has a reading, and add the held rounds after 120 s | Chosen. A silent site alarms in the same round as before, and so does one sensor that flickers |

Of the same 2,000 files with jitter, stagger, drift, absences or outages, 1 is now refused, where 266 were. 1,838 read as in 0.3.0. Of the 161 with other rounds, 121 have
sensors that record every 60 or 120 s at different moments. `site/formats` grew again, to about 4,100 lines.

## Whole rounds

Three kinds of file were still wrong. One sensor that recorded twice as often as the rest set the rounds. Twelve hourly bursts of a minute gave 1,323 rounds, and shorter ones
in an import 39,610. A one-minute logger raised a false alarm in rounds of 5 s, and the report called its empty rounds blind. Each passed through an exception to "one rate":
doubled gaps were chance, long ones were outages, and records up to 120 s apart kept `round_seconds`. That design is the parent of "Take an interval unasked only if it makes whole rounds".

| option | result |
|---|---|
| The shortest interval in which most sensors have a reading | Not built. Sensors that miss half their records fill 53% of the right rounds, and three of which one is twice as fast fill 67% of the wrong ones |
| Teach the alarms and the report that a round may be empty | Not built. It mends only the third kind |
| A sensor's *pace* is the shortest of four gaps in a row. Take the pace of nine tenths of the time, if it fills most rounds; otherwise ask | Chosen. One measure replaces the runs of like gaps, the runs of long ones, and the test for staggered sensors |

The bare rule refused 28 of 1,750 generated files, and some of the tests' own. Each of these had to be added:

| file | what it needed |
|---|---|
| Twelve records, of which one sensor happens to miss every second | A margin that shrinks with the root of the file's length. A window of six or seven gaps would take a slow spell for outages |
| Times 0 and 60 s, with round 1 absent | Up to four times keep `round_seconds` |
| Six readings by hand, which that margin let through | Half the gaps must be multiples of the interval, as before |
| Hourly records in office hours | One outage is allowed for each four hours of recording. Such a file has the shape of hourly bursts, and only its scale differs |
| A one-minute logger beside `events.csv` | A question, as the events would otherwise move in silence |

| 1,750 files with jitter, stagger, drift, absences or outages | the right interval | empty rounds between records | another interval | refused |
|---|---|---|---|---|
| 0.3.0 | 1,360 | 347 | 43 | 0 |
| before | 1,508 | 225 | 16 | 1 |
| now | 1,689 | 43 | 17 | 1 |

The 61 that are not right have three or six records. Records of 300 s that all come again after 100 s were refused, and now get rounds of 100 s, a third of them empty.
We expected one rule to need less code, and were wrong: `interval.py` is as long as it was.

A log of 0.3.0 has a sample of its file, with the interval. If the sample agrees with the file at the new interval, the log goes on after its last record. We ran that upgrade on
a one-minute logger with dates and without, on bursts, and on the fast sensor. No record was skipped or played twice.

## Zones in titles

A title's zone is not applied, as it may be that of the computer that made the download. Refusing every title that differs would stop downloads that only bear their own dates.
So only the zones in the titles are compared, and only where the times name none. A bare offset after a title's time was at first not seen, since the period `08:00-10:00` looks like one.
Only that spelling has both meanings, and it is still taken for a period. With a plus, a `T`, seconds or a space before the sign, it is an offset.

## Slow sensors

One sensor in forty that recorded half as often raised `no_reading`, since a fault that shows in over a third of the rounds must alarm. So did a slow wired logger, as `unreached`.

| option | result |
|---|---|
| Count only absences in a row | Not built. It hides a gauge that fails in two rounds of three, and a logger that is eleven times slower would still alarm |
| Let the alarm rules learn each sensor's pace | Not built. A failing gauge would be learned away |
| Have the gateway repeat the last value | Not built. An old record would stand in for a new one |
| Make the rounds as slow as the slowest sensor | It works, and throws most records away |
| State the pace, in `due_seconds` | Chosen. A file shows regular gaps, so it asks. A live logger cannot be asked, so there the site must say |

Records that come at 0 and 100 s of every 300 passed for a logger of 100 s that misses every third. Records are not missed in a fixed cycle, so a cycle of up to four gaps now gets a question.

One entry left the known issues without a fix. Version 0.2.0 saved the interval of undated readings nowhere but in the readings, so no conversion can know where its shelves ended without them.
Its test asked for just that, and is gone. Another shows that the conversion says so, and the changelog has the step.
