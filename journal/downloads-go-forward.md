# Downloads only go forward

## The problem

After a forgotten download had been played late, the next one must not play later times again. The hosts tracked which spans had been
played: in their tally, in spans that the tally inherited from before it began, and in up to 2,000 bookmarks that a station sent when 0.4.0 had
played the last file. Each source covered only a part of the past, and three known issues were the gaps between them. Two more were readings
that a tally missed, because it was made after the fact and still counted as whole.

## Options

| where the latest played time is kept | result |
|---|---|
| Spans in the tally, as before | Lost with a host's folder, and unknown for every round of 0.4.0 |
| A further field in each bookmark | Not built. No stored bookmark has it, so the old logs would still need a search, and every round would grow |
| **Nowhere. A station reads the last bookmark before each placing, and tells the latest** | Chosen. It needs no stored change, and holds for every log with bookmarks. It costs one round's reading for each placing, once |

The rule is now one comparison: a record is played unasked only if it is later than that time.

Its price is a question for each download that fills an old hole, and the question no longer says which of the records were never played.
A file with a wrong year would cost a question at every later download, for ever. Two ways to notice that were dropped as guesses: that the time lies in
the machine's future, which simulated sites do too; and that the operator has twice said to go on, which a forgotten download in two parts also brings.
So the operator says it, with `--rewind`.

## A tally knows from when it is sound

It has one time, before which it vouches for nothing. That is set when it is made after the fact, and when the file changes on disk so that it cannot
follow a revision. An overlap before that time is asked about once, and the answer moves the time back. This replaced the proof from 0.4.0's
rounds, so a sound overlap with those now gets one question too, unless the last bookmark shows it to be sound.

Writing that down showed two holes in the bookmark's own proof. It passed a file whose temperatures were mended, as no checksum covers them. And it passed a
mended value that had been out of range. It now needs the same file of temperatures, and trusts a run of full records only where no channel has a range.

## The rest of a round

A file can end between two readings of one round, and with staggered loggers it always does. The next file then had "filled in" that round, and was asked about.

| option | result |
|---|---|
| Pass the rest over | It loses readings |
| Play the whole round again | The first readings count twice towards a delay, and are served twice |
| **Play only the rest, in a round of its own** | Chosen, if each of them was taken after the last played reading. The two parts are not compared with each other |

## Two truths

A file of nine records is played. Then its times are moved on by twelve hours, and its values get another gauge factor. That is, byte for byte, the file that the
logger would write twelve hours later on a structure whose readings had changed. Asking would mean asking about every download, so the runbook states the limit.

## Checks

`go_back_and_forth` in `harness/downloads.py` plays downloads in any order, with gaps that get filled and hosts that lose their tally. It holds each against
plain sets of times and readings. Seeds 100 to 499 gave 2,560 downloads, and none was misplaced. 2,107 went unasked, 307 lay behind the latest time, 87 were filled in, and 59 were
asked about for want of a tally, after 269 losses of it. A log that forgets its latest time is caught.
