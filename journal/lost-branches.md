# Late and lost branches

## The problem
Rounds without an exact verdict were most of the lost coverage: 15 in a day of `hot`, one in 60 where links wander and fade, and a third of the rounds in a storm.

Figures are from a script outside the project, which played a [reference site](../docs/measurements.md#reference-sites) in one process with the ledger's accounts, and logged every report
and call on the trunk. Runs are single. *One arm* is half of a site, with its full depth. In a *quick* run the planner is given three censuses, and its schedule is handed out for nothing.
*Gale* is one arm of `storms` with a storm in four rounds of every nine, over 71 rounds. *Zone* is the 59 rounds in which the jammed zone crosses a whole site.
The baseline of each comparison already prices a sensor's whole way to its aggregator. [The scores](mesh-scores.md) have the runs of the product.

## What the traces showed
My guess was deaths between two passes. They are the smaller part.

| the trace | the rule now |
|---|---|
| The trunk gave up on a late report in slot 1,590, and the gateway waited for it until 2,200. The call that followed had 740 slots for a pass of 620 | A report is carried until a call replaces it. The gateway waits only while one and a half passes would fit |
| A call that came late found the trunk listening in one beat of three, and took 40 slots a hop in a storm | The trunk listens in every beat. The slow beats of calls are gone |
| A sender in a storm thinned its tries to two beats in five, with one frame each, and paused for copies on detours that were as lossy | Where links do not fade it fills seven beats with tries before it sends any copy |
| A relay that was stuck with notes held up a report that came after them | Notes give way |
| A call lost a branch. The gateway then had one query's answer for all sensors and another's for the rest, and no time to ask again | A report whose label has changed answers the earlier queries too |
| A pass that looked for a silent branch had no patience at all. One slow hop made every node above it give up at once | It has the usual patience, less the time of the verdict's call |
| A new plan left in slot 2,560, and a fade stopped it half way. The next round needed one pass to agree on a plan, and had no time for its own | The gateway reckons with fades and with the round's lateness before it sends a plan late |
| A census took the last fifth of its rounds | A pass goes on through it, and the trunk sends its probes meanwhile |

Summaries cannot be subtracted, as counts are capped. The other way to a whole set of answers was to ask all queries in every call, as was done under fades. That made
each call three frames long and each answer five, for a loss that few calls meet. Now an aggregator keeps up to 2,000 bytes of its children's summaries through the round.

## What each gives
Cells are coverage and `incomplete` rounds. The rules of one row were not scored apart.

| | gale | one arm of `rough`, 359 rounds | the same in rain, quick, 101 rounds | zone, two seeds |
|---|---|---|---|---|
| Before | 0.836, 9 | 0.9856, 5 | 0.980, 0 | 0.878, 3 and 0.878, 3 |
| Every beat for calls, and dense tries | 0.869, 5 | | | |
| Those with longer patience, as a first draft | 0.844, 7 | | | |
| All but the census and the time for a further call | 0.931, 1 | 0.9975, 0 | 0.993, 0 | 0.868, 4 and 0.911, 1 |

The last row's `rough` and rain were played before a further pass ended without its lost branch. The first draft of patience only moved the limits. A sender that had failed once still left the trunk for the fallback, with every report that came after.

`python -m benchmarks.lost_branches` kills, cuts or jams an aggregator between two passes of a round that needs a call. On six seeds no round was exact before, and five were with the repeated answers.
Each then waited for the lost branch again until the deadline. Once a further pass ends without it, all six are exact by slot 2,700.
On 24 fresh seeds one round was exact before, and all are now. None lacks a sensor outside the lost branch.

The census rule makes a very low threshold exact in a deep mesh. With two smaller changes it took round 0 with half of its links dead from 8 failing seeds of 16 to 3.

## What failed
| try | what happened |
|---|---|
| [Giving up early on a child that has not acknowledged the call](patches/give-up-on-an-unacknowledged-call.patch), and calling again at once | In a storm one child in five has the call and has only lost its acknowledgements. Gale had 2 and 4 `incomplete` rounds |
| Short patience for every call on a calm trunk | A detour takes 290 slots down and 170 up. The gateway called again just as the late answer was on its way, and the second pass met the same hop |
| The storm's dense tries on an installer's schedule | Its failing links are dead, so the 20 worst paid 10,800 µC for 8,400. It backs off as under fades |
| Offering a report until the call on an installer's schedule | Its wakes ran into its own tries in the fallback, which is the surer way there |

So the gateway keeps time for a further call only if no link fades and it lacks under one sensor in 60.

## The trunk's charge under fades
I expected to save a fifth of it, and saved next to nothing. These are a trunk node's µC for reports, calls, detours and the fallback, over 99 quick rounds of one arm of `rough`.

| | µC | rounds with a call |
|---|---|---|
| Before | 1,223 | 4% |
| Backing off by two beats for each failure, by at most four, or not at all | 1,230, 1,230, 1,243 | 1% |
| Detours after two failures, not three | 1,215 | 1% |
| A pass priced as on a calm site, not four times as high | 1,189 | 4% |

The dearer pass is kept. It costs 40 µC in longer summaries, and spares three calls in four, each of which can lose the verdict.

The bound is not far off. A summary of 290 bytes is three frames in and three out, which with acknowledgements, tallies and stays is about 450 µC, and the final call is 130.
The same node paid 2,260 in the first shifts of a real run, when the planner had one census. So what is left is the choice of links, and the notes that ride along.

In a quick day of `steel-fades` the 20 worst paid 1,570 µC. The trunk's reports and calls were 309 of that, detours 193, the backups 463 and the fallback 241.
Taking away all of the escorts' watches for answers saved an escort 125 µC, and the 20 worst nothing (1,577), as the planner spares them that duty. So I did not build watches that a call arms.
Nor did I build a second, disjoint trunk. It would double the 309 to spare some of the 193.

## What is left
- An installer's schedule on a wrong survey has got worse. While a neighbouring gateway is off, a late call loses a branch on 4 seeds of 40, where it did on none. Under fades 24 seeds cover 0.991, where they covered 0.994.
  Backing off there was the first suspect, but [is not the cause](trunk-exchanges.md#a-wrong-guess-backing-off-on-an-installers-schedule).
- The zone hides the far side whenever it covers the trunk and its escorts together. A few long links cross it, and nothing searches for them within a round. That is 6% of the readings while it lasts.
- On `hot` the plan is a survey, so any change of coverage raises new doubts. A further call fits only if the first left by about slot 1,500.
- The first call waits for the fallback, until slot 1,591 under fades. That leaves time for one pass and two or three fades.
- A relay that a mend has put on the trunk keeps no summaries. If its parent dies, its branch costs a further pass.
