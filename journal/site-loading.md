# Loading a site in every process

## The problem

Every host and station opens the same folder. A day of 6,000 sensors is 17 million rows, in any order and
either of two layouts, and ten hosts of 60,000 sensors each have about 120 MB to spend (20 KB a sensor).

## Options

CPU seconds and peak MB for one host to load its part and go through every round, imports included. The
machine had 32 cores and a load of about 17. `python -m benchmarks.site_loading --rivals` repeats the rows
marked R and the last one; the private copy is commit 8622139.

| how a host gets its readings | 6,000 × 2,880, 1 host | 60,000 × 120, each of 10 hosts |
|---|---|---|
| hold the Parquet file whole (R) | 3.6 s, 994 MB | 1.9 s, 319 MB |
| scan it for 64 rounds at a time (R) | 4.8 s, 306 MB | 2.1 s, 316 MB |
| stream it into a private scratch copy; parse the links in each process | 7.4 s, 424 MB | 6.8 s, 494 MB |
| **one shared copy, named by the tables' contents** | **0.6 s, 58 MB** | **0.8 s, 96 MB** |
| (the one process that makes that copy) | 6.6 s, 446 MB | 6.6 s, 450 MB |

The rivals' rows already take their links from the shared copy, and do none of the checking. With links parsed
in each process they cost 4.8 s and 4.0 s at 60,000 sensors. A station there fell from 3.1 s and 129 MB to
0.7 s and 69 MB.

## The wrong guess

The private copy was built first, to avoid a cache and its staleness. It was expected to be the lightest, since
it holds only one batch of its own. It was the slowest, and on 60,000 sensors the heaviest. Each host still
decoded the whole file, a million rows at a time, and parsed all 480,000 links. Polars on one thread only
brought it from 494 to 361 MB. No variant that has each host read the tables came near 120 MB: the best, on one
thread, was 204 MB. And the total work grew as hosts times sensors.

## Why the shared copy is safe

Its name is a digest of the tables' bytes, the settings that bear on them, and the reading code. Size and
modification time would be cheaper, but miss an edit that keeps both. The digest is taken again after the
build, in case a table changed meanwhile. The file is synced before it gets its name, because a row of zeros
after a power cut would read as "no reading" without a word.

Scanning by window was also dropped for another reason: it is only quick for Parquet that is sorted by a
`round` column. CSV, a `time` column or rows sorted by sensor would be read whole for each window.

## Cutting between hosts

The percentage of links that cross a cut into 8 equal slices:

| slices by | built-in bridge | a 6,000-sensor strip | a 3,000-sensor disc |
|---|---|---|---|
| chance | 87.4 | 87.5 | 87.1 |
| roster order | 23.3 | 17.5 | 87.6 |
| the longest axis | 23.2 | 17.5 | 10.2 |
| hops from one end, with positions shuffled | 29.3 | 24.1 | 13.9 |

Roster order is as good as any only when the roster happens to be sorted by place. With `links.csv`, positions
may be mere placeholders, so the axis and the hops are both tried and the better cut is kept. Only stable sorts
and whole hop counts are used, as every machine must arrive at the same cut by itself.

## The chosen design, measured

A reading takes 9 bytes in the cache, or 12 with a time. While a file is read, it can need 60 more in `$TMPDIR`, and 60 bytes of
memory for each distinct time.

CPU seconds and peak memory to load a site and go through all its rounds, imports included
(`python -m benchmarks.site_loading`, the worst of three runs on a lightly loaded 32-core EPYC, Python 3.11):

| sensors × rounds | hosts | the first process | each host | each station |
|---|---|---|---|---|
| 6,000 × 120, CSV | 1 | 1.5 s, 86 MB | 0.5 s, 53 MB | 0.5 s, 43 MB |
| 6,000 × 2,880, Parquet | 1 | 8.1 s, 437 MB | 0.8 s, 53 MB | 0.4 s, 43 MB |
| 60,000 × 120, Parquet | 10 | 7.5 s, 462 MB | 1.0 s, 90 MB | 0.9 s, 66 MB |
| 6,000,000 × 120, generated | 1,000 | 0.3 s, 42 MB | 0.7 s, 65 MB | 0.4 s, 88 MB |
