# Keeping one request from stopping a station

A preview of 242 bytes, whose `site.toml` had a key of 60,000 dotted parts, took over 4 GB. So did a valid one that asked for
1,000 spans. 100 MB of JSON cost the leader its term, and a megabyte of wrong values got a refusal of 18 MB.

## Revisions

| option | result |
|---|---|
| A limit for each such setting | Two more cases took minutes to find: 6,000 sensors in one spot make 18 million links, and a header can have 100 million cells. Both are within every limit of a site |
| Reading the files in a thread, as before | A thread can be neither capped nor stopped, and it shares the interpreter with the rounds |
| **A child process with a cap on memory and time** | Covers them all with one rule, and dies with its client. An ordinary preview takes 0.3 to 0.5 s, most of it the child's start |

The cap alone was slow to refuse: at 1 GiB, 1,000 spans took 14 s and the dotted key 7 s. So the two known cases also have plain
limits, and 1,000 spans are now refused in 0.5 s. At 512 MiB a bridge can still grow from 1 span to 10, in 1.7 s.

A revision that is saved is read twice, by the child and then by the station. The station must load it anyway.

## Bodies

Python's JSON parser holds the interpreter throughout, so no thread can hide it. The cost goes by the number of values, and
so does that of the validator's errors. A revision is a few huge strings, which are cheap. So commas and brackets are counted
as the body arrives, and base64 has none. A limit on bytes alone would have had to be too small for a large site.

## Memory

A polled station grew from 126 to 155 MB in 4,000 rounds. Nothing leaked. Four caches of rendered rounds were each bounded at
32 MiB of text, and a round's tally is 100 B, so that one would have taken months to fill. They now hold 1,024 rounds each,
and the trends' cache 1,920 points in place of 15,360. [The manual](../docs/operating.md#what-a-station-needs) has the curve.

## Scratch files

Reading a revision used to unpack it into a scratch folder, so a full scratch disk killed every station and host. Waiting for
room would have kept them alive, but would have stopped the judging of rounds. The files are now read from memory. Only a
simulated host still needs a scratch file, for readings of up to 20 GB, and only it waits.
