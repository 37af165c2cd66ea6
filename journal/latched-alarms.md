# Only a person ends an outlier's alarm

## The problem

A reading stops being an outlier when it is mended, but also when it falls among another kind of member, when more than k fail
alike, or when a wrong zero is saved. Version 0.3.0 tried to tell these apart. It guessed where each sensor had been while it was sound (its
*home*), and how its crowd had moved since. That took 2,400 lines, a further radio pass for earlier readings, and a manual of exceptions.
Seven known issues and one limit came from it, and each fix had added a rule. That design is whole at 91df9bd ("Let the checker judge a delivery without changes").

## The options

A model played four sites with five seeds, each with two sound days and 20 cases of damage: 400 cases. Its jams, outages and drift are assumed.
The first row is the product's rules behind a stand-in for the mesh, and the others are modelled. The model is not in this repository.
Its operator resets sound gauges every eight hours. The last two columns are for sound gauges on `steady` and on the built-in bridge.

| rule | damage missed | damage cleared | rises a day | actions a day |
|---|---|---|---|---|
| Homes, as in 0.3.0 | 194 | 40 | 1,473; 1.0 | 1,585; 1.3 |
| Clear when unlisted | 200 | 122 | 1,458; 1.0 | 1,458; 1.0 |
| Clear at the earlier value | 200 | 54 | 790; 0.8 | 868; 1.0 |
| **Latch** | 199 | 0 | 385; 0.8 | 604; 1.6 |

With learnt baselines and limits, clearing after 5 minutes near zero still cleared 57 cases, and after two hours 21. So no automatic rule was safe,
and we latch. On a noisy site that also pages less, since a flickering sensor stays one alarm.

## What it costs

- The zero needs a careful operator. One who resets all that can be reset lost 33% of the found damage in the model, against 36% before.
  So the page shows values, ticks nothing by itself, and the command lists before it asks.
- A sensor that comes to read like an alarmed one no longer gets its own alarm: 6 such cases were found, against 12. Limits cover those.
- At first a mended sensor that nobody had reset paged nobody if it failed again by as much, though 0.3.0 paged. Raising it on each new listing would bring back
  the pages of every flicker. So a relapse needs 4 d, the same margin as growth, and an acknowledged alarm. A second failure between d and 4 d still pages only after a reset.
- Without the pass for earlier readings, a sensor that leaps from deep in a crowd has no value from before. Its neighbours' trends must serve.

## Smaller choices

**Raising again** keeps the doubling, and asks for 4 d of growth too, as 0.2.0 did. It no longer reads neighbours or unlisted values, because a
repair is as large a move as a further failure. First I took any new unit for a conversion. A test of a unit that was only relabelled, in the round of a
large leap, then raised nothing. So a unit is a label if the threshold reads the same.

**Resetting many.** A request for "all" would be small, but would not record what the operator chose. A list of ids does, and 10,000 fit in one note.
All or nothing fails in a flood, as one of thousands nearly always flickers between the look and the press. So a reset may be `partial`.
It is refused after any listing since the look, not only after a new rise: ten quiet rounds can pass while a dialog is open.

**The move that the page shows** adds the zeros back. Otherwise a mistaken zero would look like a repair.

**After a revision,** 0.3.0 held back a rise by counting saved values near the outlier and asking whether it had leapt. Now any outlier that is not certain
waits while a sensor of its channel awaits a letter. Real damage in those rounds can alarm a little later, but the promise check can work the rule out from the verdicts alone.

**Each event holds its whole alarm.** Events as differences would be smaller, but a reader would then need the rules of every release to add them up.

## Checks

The seven kinds of site in `harness/damaged_sites.py` and `revised_sites.py` were played with 300 further seeds each. Of 7,080 alarms of damaged sensors, none cleared.
Six sites showed a rise that came late: I had taken a renamed channel's sensors to await letters, and had missed that a new resolution needs them. With both fixed, all 2,100 pass.

A threshold of 0.01 on the built-in bridge raised 6,000 alarms on real processes, on a machine under heavy other load. In Chromium the review opened in 2.1 s, and
resetting 5,997 took 2.3 s. The rules' own share of that is 0.08 s, and 1 ms for 60 alarms. That run showed three faults, all fixed. The reset was saved but answered with 503, since
it outlasted the 2 s that a question waits. The three real alarms could fall outside the page's thousand. And the flood pushed their neighbours off the watch list.
