# Exceedances from when each sensor was read

**The problem.** [The first rule](exceedances.md) let a sensor stay beyond a limit across a gap in its readings. It filed that bridge as a fact, and built bridges only along the log's rounds.
So the same readings gave one exceedance or three, depending on whether a backlog came late, and one or two, depending on whether a mesh stood beside the feed.
The independent computation agreed with the product, because it had copied that restriction.

**Options.** Only the last was built. The others were reasoned.

| option | why not |
|---|---|
| Give fed rounds a finder of their own | It cures the second case alone, and late verdicts remain a third way |
| Rewind to before a late verdict, and file again in the order of time | A backlog from a month ago would refile that month for each batch |
| Find the bridges when a page is asked for | A standing crack's chain can be years long |
| **File only facts that no later verdict can undo, and derive the bridges** | Chosen |

The facts are the overruns, which are unions of spans of time, and the times at which each sensor was read. An overrun's *root* is that of the overrun which holds its sensor's last reading before it,
or else its own beginning. A verdict can change only the roots of overruns at its sensors' next readings, and of their successors. Those are looked up, and a burst that has lost one is made again.
Rounds, fed rounds and late verdicts now take one path, and the finder with its held state is gone.

The first entry had rejected this, as "a mesh lacks a few in every round". But an hour's verdicts fit one compressed row, and the set of all who were read in it lets a search pass over a dead sensor's hours.

**The length of a round** is the time from one tick to the next, so a feed's gaps no longer count. A step that is not known yet counts as none. Three stray records in a row, in a file that is played, can still stretch one round's pause.

**Cost.** `python -m benchmarks.exceedances`, once each, side by side on a fully loaded machine. Every verdict is now decoded once a site has a limit.

| | before | after |
|---|---|---|
| 10 days with five cracks and 20 overloads a day: filing, and the file | 5.1 s, 0.6 MB | 3.8 s, 0.8 MB |
| 1 day with 1,000 sensors hovering at the limit | 2.7 s, 5.2 MB | 6.1 s, 5.7 MB |

The first row's difference is within the machine's noise. The file's version has risen, so each station makes it again once.

**Checks.** The independent computation now takes its evidence from all verdicts, and the peak from all limits. 500 seeds agree, and so do 250 in which stretches of late verdicts never come,
both filed in random batches and filed at once.

## Where a chain ends

Under a tight limit some sensor passes anew in every few rounds, so [the chain of roots never ended](bugs/tight-limit-gave-one-endless-exceedance.md). Only the last of these options was built.

| option | why not |
|---|---|
| A new passing of the wider limit begins a new exceedance | It does nothing for a channel with one limit |
| Cut a chain after a quarter of an hour, or at fixed times | A slow convoy or a warm afternoon would count several times, and the length suits only one pace of rounds |
| Cut between two peaks | A peak grows while its sensor stays beyond, so old cuts would keep moving |
| **A member that passes the same limit anew begins the next** | Chosen. A load that travels passes each sensor once, however long it takes, and no constant is needed |

Amid sensors that hover at a limit, a cut can still fall within one overload, and two overloads that come before any sensor has repeated are still one.

A cut depends on the cut before it, so a burst can no longer just grow. The register makes bursts again from the one that a changed root could join, until one begins where it did before.
Both independent computations gained the rule, and 160 seeded logs and 80 with holes agree with theirs. `python -m benchmarks.exceedances` gave these, once each, on an overloaded machine:

| | before | after |
|---|---|---|
| 10 days with five cracks and 20 overloads a day: filing, and the file | 7.0 s, 0.8 MB | 5.2 s, 0.8 MB |
| 1 day with 1,000 sensors hovering at the limit: filing, and the file | 6.6 s, 5.7 MB | 7.5 s, 6.2 MB |
| The same: exporting all, which are now many | 0.9 s | 1.9 s |

The differences in filing are within the machine's noise.
The export's was too. In three turns each, on a folder with its file, it took 0.85 to 1.04 s before and 0.72 to 1.18 s after, though it writes 252 exceedances instead of 2. Nine tenths of that are the command's start.
