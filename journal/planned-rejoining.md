# Finding the clock after a power cut

## The problem

A rebooted sensor scanned three frequencies in every 40 slots, for 15,750 µC a round: two of its own for hails, and one for the wake-up of its first way.
If that one neighbour was asleep or out of reach, it waited for the gateway to ask another. After 64 rounds it scanned in one round of seven, so each hop of a
deep mesh took several rounds.

## The flood

Hails now use the same two frequencies on the whole site, and a blind sensor scans one at a time: 5,250 µC a round, and 1,300 after 64 rounds.
A sensor that is woken scatters one beacon for each slot of its own stride and each frequency, in laps drawn at random. So each neighbour gets a chance from it,
few beacons collide, and no link is special. That costs about 1,900 µC where a sensor has twelve neighbours, and up to three times that in a sparse mesh.

The table gives the rounds from the gateway's return until 99% were back for good, in single runs. All sensors had lost power, and the gateway was back with them or 80 rounds later.

| mesh | hops | with them: before | now | later: before | now |
|---|---|---|---|---|---|
| Strip of 100, 6 links each | 13 | 11 | 1 | 60 or more | 3 |
| Another such strip | 11 | 3 | 1 | 60 or more | 3 |
| Strip of 140, 5 links | 16 | 11 | 1 | 40 | 3 |
| Strip of 300, 12 links | 14 | 6 | 1 | 48 | 3 |
| Disc of 300, 60 links | 2 | 3 | 1 | 27 | 3 |
| Chain of 20 | 20 | 6 | 2 | 27 | 4 |
| 600 with hubs | 6 | 3 | 1 | 60 or more | 3 |

The last sensor of all took 11 rounds.

A mesh that only rests keeps its timed wake-up. By arithmetic, a flood for it would take three times the scanning or ten times the beacons.
Its trains are now as short as the clocks' error allows, which is 5 slots after half an hour in place of 40.

## Hails by parents

The gateway's request for a hail is a parcel. Parcels stop in a census and queue behind a schedule, so one sensor waited five rounds for its first hail.
A parent knows sooner. It hails from a child's second silent round, as one is most often a fade. A child on a poor link would then cost its parent a hail in
most rounds, so a parent can afford one in 100 rounds, and saves up to nine.

## What failed

- The scanner and the hails both changed frequency with each round, so half of the sensors never met a hail with an odd period. The scanner now draws its frequency.
- The gateway always asked a sensor's best neighbours, whose links were those that had failed. It now asks them in turn.
- A sensor that had rested took no time from its parent, because it had bypassed that parent before the rest. It rejoined a millisecond out, and passed that on.
- Sensors that sent wake-ups left out the downlink for four rounds, which held up the mends that a returning gateway needs. The train now ends before their cell.

## Hails that collided

Only 32 of 60 rebooted sensors were back in their first whole round. I took that for hails that came too late. A list of the trains around each sensor showed plenty of
them, often four in one lane, where two already serve nobody. Each row adds to the one before, on a strip of 700.

| change | back, of 60 | trains |
|---|---|---|
| A blind sensor begins on a known frequency, parents and helpers have lanes of their own, and a parent hails from the first silent round | 33 | 995 |
| The gateway asks for no train in a lane in which the sensor already hears one | 37 | 684 |
| A relay that is woken starts no flood, which ran into its next round and cost that reading | 44 | 674 |
| A region needs a third of a sensor's neighbours missing. A woken relay sends one hail, and only its hearers flood | 48 | 657 |

On `faults`, rounds 60 to 199, the readings lost to a missing clock were 51 after the first row and 12 after the third.

Ten sensors that rebooted every 70 s cost a neighbour 3,457 µC a round. Hails were the lesser part. The planner had made one of the ten an aggregator.
It now gives no work to a sensor that keeps going missing alone, which by itself took 3,461 to 2,167.

## A backlog of notes

On seed 7201 of `outage`, whose only gateway is off for 240 rounds, the whole mesh woke at once, and yet its first round covered 3 of 6,000. I suspected the wake-up.
But every resting sensor had queued a note that its parent was silent. One relay got two loads of 70 frames in one exchange, and then offered 138 to a parent that could never
have room for them. Both were deaf to calls until the round ended. The notes also told the planner that every seat was failing.

A lost sensor now makes no notes and counts no failures, and a relay sheds notes beyond its pool after each load. Together with the changes to [the hand-back](planned-takeover.md),
the settled coverage rose from 0.9899 to 0.99994, the share of raw fell from 14.5% to 13.4%, and the worst-off sensor's years rose from 4.7 to 5.7. I did not score them singly.

## Still open

A region that returns holds an old plan, so its first verdicts need a call, and take 20 s.

A gateway that dies as it begins to announce a schedule leaves its mesh on two. After its return, a strip of 130 took over 50 rounds to agree on one.

A region that has been cut off for ten rounds can come back with a few families on a clock of their own. In one run, 17 of 1,500 sensors took ten more rounds.
