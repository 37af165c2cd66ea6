# A station's memory follows the readings in hand

## The problem

Pages, filing and the archive's parts were bounded in rounds or rows, and one round can hold months of late readings. Ordinary backlogs took every station to gigabytes, and broke the pair.
All figures here are from single runs on a 32-core machine at a load of 50 to 85. `benchmarks.station_limits` plays the cases that name its options.

| case | before | after |
|---|---|---|
| Four days of 1,000 gauges from before round 0: each station's peak, and breaks of the pair | 3,627 MB, 8 | 234 MB, 0 |
| An export of six rounds beside a late day of 3,000 gauges: the peak, and another client's wait | 1,972 MB, 17 s | 191 MB, under 1 s |
| Thirty slow readers of the archive of 6,000 sensors | 3,942 MB | 438 MB |
| `--moving 3000 --rounds 125 --alertmanager`: the peak, and breaks of the pair | 526 MB, in both runs | 485 MB, none in one run |
| `--sensors 60000 --rounds 520 --missing 0.001 --round-seconds 300`, with its filing | 2 GB and a break, in an earlier trial | 307 MB and none; 400 MB while the archive is read |
| The same station without its `archive.sqlite`, under load | Not run | 363 MB |
| An empty station beside 100,000 rounds of 1,500 sensors, under load | Not run | In the pair after 11 s |

The fourth row's "before" already had the changes to the values and the index.

## Values

The unit of work is now one time of one round. Its readings stay in arrays, and steps are bounded by the bytes of the stored verdicts, which are known without decoding them.

| a round that is too long for a page | verdict |
|---|---|
| End the page amid it | A released client asks for the next page by the last round, and would lose the rest in silence |
| Give its readings rounds of their own | Old logs would serve other numbers, and a far reading has no round |
| **Send it whole, and work it out as the client takes it** | Chosen. A period leaves out its other times at the station |

The filing cuts a block into parts of 256 KiB of verdicts, which is at most 700,000 readings. A part is sealed by its own content, so a backlog that goes on files only its last part again.
A row for each sensor would cost 60,000 Python steps for each part, so a part has tiles of about 2,000 values under zlib. Parquet would load Polars at every station, at about 60 MB.
A feed of 1,500 noisy gauges takes 1.5 bytes a reading in that file.

## The archive

These are CPU times for a month of all sensors as CSV, and what the process grew by.

| part | 6,000 sensors | 60,000 sensors |
|---|---|---|
| 1.2 million rows, as before | 0.5 s, 288 MB | 22 s, 517 MB |
| 170,000 rows | 1.1 s, 146 MB | 171 s, 239 MB |
| 80,000 rows | 1.7 s, 113 MB | Not run |
| **96,000 rows but at least 16 blocks, from tiles with row groups of 48 blocks** | 1.5 s, 104 MB | 14 s, 255 MB |

Smaller parts alone were the wrong guess. Each part opens a tile of every band, so the time grew with the square of the sensors. A file on disk for each reader would be linear too, but fails on a full disk, and was not built.

## Whether memory grows with the rounds

A station behind a feed had seemed to grow for 24,000 rounds. `--rounds 100000 --sensors 1500 --round-seconds 120 --missing 0.005` brings as many medians a round as 6,000 sensors do.
The full size would have taken two hours. These are the least sizes within 5,000 rounds, in MB. The medians were filed before rounds 40,000 and 75,000.

| to round | 10,000 | 25,000 | 35,000 | 45,000 | 70,000 | 80,000 | 100,000 |
|---|---|---|---|---|---|---|---|
| The station that a client polls | 203 | 230 | 239 | 250 | 265 | 258 | 268 |
| The other | 209 | 224 | 235 | 246 | 259 | 253 | 264 |

The climb is the medians that wait, and it falls back at each filing. From one trough to the next there were 7 or 8 MB, of which 4.6 were pages of the libraries' own files. The C heap stayed at 63 MB from round 55,000 to 75,000,
and the judge's state was level from round 9,000. So what may remain is under 100 bytes a round. Two troughs cannot show that it is none.

## What is left

- A start reads every late verdict and fed round once before it serves values or trends. `benchmarks.fed_year --rounds 100000` takes 4.1 CPU-seconds and 8 MB, where it took 2.5 and 6. Alarms do not wait for that.
- 3,000 outliers that rise again in every third round cost the judge 0.6 CPU-seconds a round, which is linear in their number. With 4% of 6,000 readings missing at random it takes about 50 ms. A backlog of such rounds is saved faster than it is judged.
- A query of the archive goes through all of each 64 days that have any medians. So the first days of 60,000 sensors take 11 s.
- The client decodes a long round's page whole, so its own memory grows with a past that it exports.
- The pair's beats share the event loop with the senders and the HTTP interface. Any step of 1.5 s there breaks the pair.
