# The archive's store: notes in the log, and tiles as a cache

Twenty years of 6,000 sensors are 263 million medians. They must be as safe as rounds. One sensor's past must come in under a second and a month of all in under five,
and a station's memory and start must not grow with the years.

## Where the original lives

| option | what it would need | verdict |
|---|---|---|
| Parquet files that the stations replicate themselves | A second protocol for saving, repair, catching up, backups and `verify` | Not built. The log has all of those, and they are tested under faults |
| In each round's body | A new stored form, which 0.4.1 cannot read, and a way for late verdicts to keep medians | Not built |
| **A note for each batch, named by its content** | Nothing new. The log saves an id once, and 0.4.1 passes over a note that it does not know | Chosen |

A note holds its columns as MessagePack lists under zlib, at 4.1 bytes a median in notes of 18,000. A Parquet body would put a library's load on the port's thread, and a footer on each small batch.
Two batches may hold one sensor and block. The log keeps both, and the reader takes the higher rank, so no receipt waits for the cache.

A cluster of one new and two released stations, and then of two and one, went on saving and serving alarms, and all three had the same archive once upgraded. While a released station leads,
the peers keep their batches.

## The cache

Polars writes no checksums, so a flipped bit in a plain Parquet file would be served as a value. A checksum for each file needs the whole file read. So the files must be small, and then there are
thousands of them. They are therefore blobs in one SQLite file, where a transaction also covers the place in the log.

These are CPU times for 20 years, worked out from up to 200 tiles of generated medians in memory, with their checksums.

| sensors by blocks | rows in a row group | bytes a median | one sensor | a month of all | writing, µs a row |
|---|---|---|---|---|---|
| 6,000 by 6, a file a day | all | 5.0 | 9.07 s | 0.05 s | 0.14 |
| 6,000 by 192, a file a month | all | 4.0 | 1.03 s | 0.07 s | 0.11 |
| 6,000 by 192 | 16,384 | 4.2 | 0.45 s | 0.08 s | 0.08 |
| 1,024 by 384 | all | 4.0 | 0.35 s | 0.12 s | 0.11 |
| **128 by 384** | **all** | **4.0** | **0.13 s** | **0.13 s** | **0.14** |
| 128 by 384 | 6,144 | 4.6 | 0.05 s | 0.18 s | 0.23 |
| 64 by 768 | all | 4.1 | 0.07 s | 0.27 s | 0.15 |
| 32 by 384 | all | 4.4 | 0.07 s | 0.23 s | 0.21 |

Smaller tiles gain 0.08 s on one sensor, and cost space and a slower rebuild. Through a real station, one sensor takes 0.3 s and a month about 1 s, so the text and the sockets are most of both.
`benchmarks/archive_years.py` measures that, and docs/archive.md has its figures.

## What is left

- Making the file again takes 16 to 19 s for each year, as each tile is rewritten about six times while its 64 days fill. A backup therefore copies the file.
- `oddspan export` has not been timed on an idle machine with 20 years. At a load of 70 on 32 cores, where a process got about half a core, one sensor took 2.0 to 3.3 s, and a month of all 3.9 to 5.0 s from a folder
  and 6.3 to 7.0 s by URL. The command's own CPU time was 1.2 to 1.9 s and 2.4 to 3.0 s, of which its imports took 0.5 to 1.0 s, by how busy the machine was.
  A month by URL had taken 7.3 to 7.8 s while each part's 6,000 names were checked for formulas anew.

## Memory

A station had 191 MB after its start with one year, and 262 MB with twenty. That had two causes.

| | 1 year | 20 years, before | 20 years |
|---|---|---|---|
| When it serves, at a start that reads the whole log | 135 MB | 362 MB | 199 MB |
| When it serves, at a further start | 138 and 168 MB | 200 MB | 129 to 171 MB |
| After its first query | 219 MB | 273 MB | 243 to 247 MB |

Batches of notes were bounded by their number, and 2,048 notes of medians are 150 MB. They are now bounded by bytes too.
The last 25 MB are rows that wait to be filed. One log happened to end with none and the other with 23 notes, which took just that much in a process of their own. They do not grow with the years.

## From pandas

`read_csv`, `read_json` and `read_parquet` gave the same 43,830 medians, and pandas' own monthly medians equalled those of `interval=1mo`. Two natural URLs were refused, and pandas shows no answer's body:
a `Timestamp`'s `+00:00`, whose plus arrives as a space, and the interval `1D`. Both are now taken.

## Wrong guesses

- The first seam let a gateway ask which medians were saved, so that it could ask its sensors again. A receipt for each batch, with a ledger at the gateway, needs no such question, and it was deleted.
- Queries and the check for drift share one thread. The first check after a start took 8 s, and 30 s on the loaded machine, and held up every query. It now goes in steps of 256 sensors.
