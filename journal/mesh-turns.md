# Errands that never arrived

## The problem

In 700 rounds of one hard `field` seed, two cuts took about 8 rounds each to mend. A test that reboots the twelve busiest
relays showed the same. I first blamed the search: too few helpers, or the wrong ones. Choosing them nearer to the silent
aggregator changed nothing. Then I counted the helpers that actually made their offer. In the failed round there were none.

A wave went down the tree in the order of the slots. A sensor that is due before its parent had already had its turn when the
parent's wave came, so no errand passed it. Two things make such sensors:

- a search, in which the sensors on the new path keep their slots;
- a spine that ends early, so that the branches beyond it run out of slots. This was the commoner by far.

In 100 rounds of two `field` seeds, 181 and 218 errands had such a sensor on their path. One and eleven of them arrived.
Of the other errands about 80% arrived.

## The options

| design | errands behind such a sensor that arrived, on the two seeds |
|---|---|
| Turns follow from the slots | 1 of 181, and 11 of 218 |
| A sensor takes a later turn, and tells its children in its old one | 48 of 358, and 36 of 224 |
| The same, with 16 spare slots before the offers begin | 54 of 90, and 38 of 52 |

The first design is at cec1fdb. The second was my wrong guess: it assumed that searches were the main cause, but the branches
that had run out of slots had no later turn to take. The third, at 0dacfaf, needs fewer errands, as the first ones work.
On one seed the worst settled round of 120 went from 32 sensors lacking to 1, at the same 18.5% of raw.

**It was taken out again.** On the seed that it was built for, it had a clear cost and no clear gain:

| the hard seed | rounds | settled coverage | share of raw | median radio charge | worst-off |
|---|---|---|---|---|---|
| turns follow from the slots, before the mends below | 700 | 0.988 | 21.4% | 535 µC | 4.6 years |
| later turns | 620 | 0.995 | 23.1% | 813 µC | 2.5 years |
| later turns, after two small changes | 100 | 0.93 | 32% | 2,187 µC | |
| turns follow from the slots, after the same changes | 100 | 0.90 | 43% | 2,729 µC | |

Waves in quiet rounds took 50 to 60 KB, where they had taken 10. I guessed that aggregators kept a later turn without repeating
it, so that new children took them for dead. Mending that left the waves as they were, and the cause is not traced. The runs of
this seed also differ widely after any change, so one run of each is weak evidence either way. The last two rows are mostly of
one cut near the gateway in round 48, which took the mesh 12 rounds to get over without later turns. Only the waves' cost was clear.

The fault to mend first is the tree. On this seed most trees have 70 to 170 aggregators, against 42 in its good ones. Their
branches have run out of slots, which makes for the polls, the late passes and the lost errands alike.

Three more were argued and not built:

- **Move the slot itself.** A child that missed the news would lose its parent, and not just a wave.
- **Put the turn in the parent's report.** Every report would grow, for the sake of a few.
- **Let a sensor that came in by a door start a search.** That takes two more rounds, and nobody would space the offers.

A reminder of the turn first went out in even rounds. A parent and a child with the same slot then always spoke together,
and the fault simulation found a sensor that never got its letter. So each drew its rounds.

## Found on the way

| fault | mend |
|---|---|
| A branch that only a round's last pass had lost was not sought in the next round: the verdict covered it, and the gateway no longer expected it | The gateway expects whoever any pass has heard |
| A second rescue took the time of the only pass that could have given a verdict, so the round was `incomplete` | A further rescue must leave time for one pass |
| A rebooted aggregator got no beacons if the round had no time for a final call | They go out with the first rescue |
| A sensor that came in by a door later sent its contributors as changes against a list that only its old parent held. The new parent had an older list, and decoded a wrong set. The fault simulation found it (seed 50328), as an Answer that a station sets aside | Changes go only to the parent that got the last list |
| Where links fade, a sensor that was cut off listened for detours to the round's end, and missed every beacon | It stops relaying detours after three rounds |

## A second confirmation, which bought nothing

A forwarder with many values that misses its one confirmation listens for a search in all four windows, for about 8,000 µC.
So I had its parent confirm twice. In 100 to 120 rounds of `steady` and two `field` seeds, the dearest sensor moved by under 1%,
as it is on the spine. Values took 1 to 3% more bytes. The change was three lines, and was not kept or committed.

## A row of leaves, not mended

When a forwarder dies and its leaves hear only each other, they stay unreached for three rounds. The open offers brought them
back in the next. Two causes are known. A leaf in doubt does not listen for a search until its third round, and an errand for
beacons displaces the same helper's offer. A variant mended both; its code and its test are gone. Four of the five leaves were
then back in time. `field` did not change, but a sensor's state reached 21,701 bytes in the test that reboots the busiest relays.
So it was left out. That peak also shows that no rule holds the state under 16 KiB after such a storm.

## Seeds of the fault simulation that are open

Seed 50740 ends with one sensor that never comes back. At 0dacfaf, 50579 did the same with seven; it passes without later turns.
