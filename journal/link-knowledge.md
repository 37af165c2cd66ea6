# Probes that do not collide, and a survey that is weighed by measurement

*On paper* means the planner on the true links of `traffic` (seed 5101), after a census that is drawn with its collisions and fades. It makes eight trunks and one forest.
Scored runs are single and short, on seed 5101, with every verdict checked. About 50 µC of their 20 worst is noise.

## The problem
The aim was the charge that every sensor pays off the trunk. The ledger of `shallow` showed that there is little of it to win ([the floor](cells-floor.md)), and that the worst off pay on the trunk.
There a hop whose link is worse than believed costs its ends two or three times as much for a whole shift.

A hub has 100 to 250 neighbours, and a probe has 125 slots and 16 frequencies to fall in. So hubs lost 5.9% of the probes on links that lose 1%, and listened for only 9.6 of 16.
The trunk is made of links between hubs, and its risk rises with the twelfth power of their tries. The planner was choosing among them by noise.

## Probes
Sensors with consecutive numbers now share out the slots, and 16 such rows the frequencies. A roster that follows the bridge then has no collision within 2,000 sensors. Any other order collides as before.
Hubs lose 1.2% on those links, and listen for 11.5 probes. That costs the largest 6,000 µC more in each census, or 2 µC a round.

## The survey's weight
The survey counted as six probes, and as unbiased. But a link that it finds at 4% loses 12% on average, with its notch, and under fades 16 probes are worth about eight.
The gateway now measures three things for each of 13 classes of surveyed loss: the mean, the covariance of the two directions, and the rest of the variance.
The last two give the weight of the best linear estimate. It is held between 2 and 16 probes.

| on paper | a trunk hop's true tries | seats' true loss | seats that lose over 15% |
|---|---|---|---|
| Before | 1.150 | 3.06% | 1.09% |
| Probes that do not collide | 1.130 | 2.95% | 0.86% |
| The same, and the survey counts as 24 | 1.132 | 2.95% | 0.82% |
| **The same, with measured means and weights** | 1.115 | 2.61% | 0.45% |
| The truth is known | 1.095 | 2.51% | 0.05% |
| With fades of 3 s: before | 1.137 | 3.25% | 1.46% |
| Probes that do not collide | 1.120 | 3.05% | 1.02% |
| **With measured means and weights** | 1.098 | 2.66% | 0.55% |
| The truth is known | 1.078 | 2.49% | 0.03% |

## Scores
Cells are coverage, share of raw and the 20 worst.

| | 2c98d2ff | with the probes alone |
|---|---|---|
| `traffic` | 0.99986, 14.6%, 1,212 | 0.99923, 14.2%, 1,099 |
| `restless` | 0.99908, 16.2%, 1,381 | 0.99895, 16.2%, 1,228 |
| `shallow` | 0.99994, 20.8%, 1,302 | 0.99990, 20.8%, 1,184 |
| `steel-fades` | 0.99913, 22.6%, 2,170 | 0.99480, 25.4%, 2,424 |

On `traffic` one round lost an arm, and the others were no worse. `steel-fades` was worse from its first measured schedule on, which I did not trace. The forest then still paid any price to spare a sensor.

The next runs have bounded prices in the forest, and all changes of this entry. They also [stop needless beacons](cells-floor.md#beacons-for-children-that-are-not-missing), which is about 0.3 of their points.

| | before | after |
|---|---|---|
| `traffic` | 0.99981, 14.3%, 1,157 | 0.99992, 13.5%, 1,088 |
| `steel-fades` | 0.99942, 19.6%, 2,165 | 0.99994, 17.2%, 2,155 |
| `rough` | 0.99948, 20.5%, 2,537 | 0.99747, 18.0%, 2,240 |
| `shallow`, against 2c98d2ff | 0.99994, 20.8%, 1,302 | 0.99997, 19.0%, 1,260 |
| `restless`, against 2c98d2ff | 0.99908, 16.2%, 1,381 | 0.99972, 15.2%, 1,160 |
| `shallow` on seed 5102 | | 0.99991, 19.7%, 1,193 |

`rough` had one round without an exact verdict, which alone is 0.0028. Its run before still had side aggregators in the code, as had that of `steel-fades`, but links that fade grew none.
Before the last two rows, a complaint got back its old weight against the survey, and probes that are mostly lost overrule it a little sooner. A test had shown that a dead link of the gateway looked too good. Under fades that overruling takes back some of the accuracy.

## What it did to the fault tests
Every measured schedule was drawn anew, and these tests changed their results.

- After an aggregator's death, the relays above it waited in a second round on one of seven strips, both before and after. The test's own strip is now that one.
- The sensor that only one neighbour still hears became an aggregator. That heard its calls, and so never searched for a way: it and ten members stayed out. It now searches once nobody has taken its report in two rounds.
  With two of six neighbours it still loses its own reading in many rounds, as the gateway's mends try its dead links one by one.
- A neighbour of the gateway with a new battery was left off the first measured trunk on 15 of 30 seeds, against 18 at 2c98d2ff. All its mesh's links lose 5%, but a census shows 1.04 to 1.3 tries.
  **With the survey's weight held to 200 in place of 16, that happened on none.** It is the next thing to score. The few poor links of such a mesh would then show only by their troubles, unless probes overrule the survey sooner.
- A full bridge on a wrong survey loses a branch in its sixth round on one of 24 seeds, as before. The mark moved from seed 7 to 14.
- On a wrong survey, one sensor of 1,200 got no order for a snapshot in 17 rounds, while new routes filled the downlink. That was one seed of eight, against none at 2c98d2ff, and the next change of schedules ended it. I did not find why its order was left out.

## Even links
Where all links lose 5%, as on the built-in bridge, the noise of a census makes some look twelve times as risky as others. That outweighs wear, so a new battery is passed over.
The cap of 16 is there for the few poor links that a class may hide. So I made it [a test](patches/even-links-count-alike.patch). If the survey has one class, and a census shows no more spread than chance,
every link counts as the mean, unless it lost three standard deviations more. Uneven sites are untouched by that.

| the survey's weight | the new battery takes the first measured shift | and the second, after a later change |
|---|---|---|
| **At most 16** | 15 of 30 seeds | 0 of 5 |
| At most 200, but for links that stand out | 6 of 6 | 1 of 3 |
| All alike, but for those | 4 of 4 | 4 of 4 |

**It was taken back,** since it cost the worst off more than it gave. On a built-in bridge of 200, rounds 30 to 49 cost the worst sensor 1,239 to 1,479 µC on six seeds, against 1,063 to 1,341. It was worse on each.
The mean sensor paid 3% less. The dearest aggregators had 13 to 15 children in place of 5 to 10, so the noise had been spreading seats that the forest's prices do not. With tiny batteries, the tenth death came 6 to 8% sooner on three seeds of three.
Believing in even links for the trunk alone is untried.

## What did not pay
| tried | outcome |
|---|---|
| A mixture of 14 losses for each class, fitted by EM | No better than the linear estimate for the trunk: 1.135 tries against 1.133, on two draws |
| A hub prefers the probes of links that have lost none, or gives up on poor ones | The best quarter of the links between hubs took 1.025 tries either way |
| A longer memory of poor seats, on links that wander as `restless`'s do | Over a day on paper, 2.85% of the seats lost over 15%, against 3.02%. Most poor seats are newly chosen ones |
| Counting a shift without complaint as 12 good probes | 2.82% |
| A few probes in every round, in place of a burst | Not built. At the same cost, knowledge is half a day old on average either way. A first schedule needs all 16 at once |
| A census less often than daily | Not built. It would save the largest hubs up to 16 µC a round, but nothing else finds a link that has died or mended for good while it was not in use |

**My wrong guess** was that estimates were no lever. A first trial gave the planner the truth in place of a census without collisions, and looked only at the seats.
