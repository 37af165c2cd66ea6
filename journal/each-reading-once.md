# Each reading once, whichever verdict brought it

## The problem

A second logger uploaded late. Its values were saved in late verdicts, and so were in no trend, in no sensor's values and not in the `values` table. A late verdict also repeats its round's other
readings, so joining the two exports gave 480 rows for 320 readings.

## Options

| question | lost | chosen |
|---|---|---|
| What is the same reading? | Sensor and time, with the verdict's `rivals` for second records. 0.4.0 saved none | Sensor, time and value |
| With which round is it served? | The round of the same name. A backlog from before the first round has none, and would be served out of order, where it was saved | The nearest in time. Where times repeat, the last such before the verdict was saved |
| How is that round found? | By bisection, which can skip a stretch in which the clock was set back | Backwards through blocks of 1,024 times, which are read once, and only in a log with late verdicts |
| Which distance is served? | The fullest verdict's, which would change what has been served | That of the verdict which brought the value |
| Where are late values filed? | In a second file of columns, merged at each request | In the same columns. A block's seal includes its last late verdict, so a new one has it filed again |

A verdict that is dated after the last round moves on with the log's end until a round has passed it. Otherwise a file that is placed again would repeat its readings in the rounds that follow.

Pages are asked for by their last round, so they hold whole rounds. A long backlog from before round 0 therefore comes in one page.

`export --late --table values` still writes each late verdict whole, as programs may read it so.

## Checks

`tests/web/test_late_readings.py` makes logs with late loggers, second records, backlogs, verdicts ahead of the log and clocks that are set back, and holds every interface against a plain set of readings.

These are single runs on a busy machine, over HTTP, of 5,000 rounds of 200 sensors. They show only that the merging costs less than the noise.

| log | one sensor's values: at first, and once filed | a trend: at first, and again | 400,000 rows of the table |
|---|---|---|---|
| 0.4.1, no late verdicts | 13 s, 0.3 s | 0.25 s, 0.01 s | 2.6 s |
| No late verdicts | 5 s, 0.4 s | 0.11 s, 0.02 s | 1.5 s |
| Half of each round's values in a late verdict | 5 s, 0.3 s | 0.09 s, 0.01 s | 1.2 s |
