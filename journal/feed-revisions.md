# Each of a feed's verdicts is wholly under the revision that it names

## The problem

Lines were read by the latest revision's roster, units and `range`, and judged by the baselines, channels and queries of their own round.
A round with an added sensor's reading got a third mixture: the latest roster and limits with the old baselines, or with the new ones if most of the channel had been given some.
That last part was a guess. Such a verdict named a revision under which it was not exact, and five bugs came of it.

## The rule

1. A round goes by the revision of its own time.
2. A reading goes by the first revision from that one on which takes it: one that has its sensor, in a channel of its unit. That revision gives its `range`, baseline, channel and queries.
   If it is a later one than the round's, the reading gives a late verdict under it.
3. That verdict compares it with those of the round's readings that the later revision measures in the same way, and lists the others as `unreached`. A mesh treats a reading under outdated settings so too.

Only `[readings]` reaches back, as it says how the logger has always written. A line is read by every sensor that the site has had since the line's time.
The spool now keeps each reading's unit, and the revision under which each sensor first showed it. So the rule needs no guess after a restart or a restore.

## The options

| option | outcome |
|---|---|
| The revision that is in force when a record comes | 0.4.0 did that. An old gauge's backlog gets its successor's zero, with no fault at all |
| The round's revision and no other | Not built. An added sensor's held readings would never be judged, nor those that were held for their unit |
| Judge the whole round again under the later revision | Not built. Old readings would meet new zeros and limits |
| Store with each reading the revision that read it | Not built. A restore can lose that revision, and a backlog that was never held would still go to the wrong channel |
| One roster of all sensors that there have ever been | Not built. A retired gauge's damaged cell would hold today's lines, and its name would take the column of its new spelling |
| **The first revision that takes the reading** | Chosen |

Of two unsaved verdicts for one round, the log takes the fuller as the round, and then admits none under an earlier revision.
So a verdict under a later revision waits until its round is saved. Marking it as late on the wire would not work with stations of 0.4.0.

## What it does not decide

A record's time is what its logger says. [A slow clock](bugs/slow-loggers-new-gauge-gets-the-old-zero.md) therefore puts off a revision for that logger.

## Cost

An added sensor's backlog gives a late verdict for each round. If the same revision gave its channel new baselines or limits, those earlier readings have no others to be compared with, and meet only the limits.
A backlog from before a sensor's retirement is parsed twice. Rounds whose readings wait for a revision stay in the spool until it comes, or `--from` passes them over.
