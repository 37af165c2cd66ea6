# Repair within the round

*This mechanism has gone. Its code last stood at 06183f1.*

## The problem

On `faults`, a tenth of the failures hit a gateway's neighbour, with 1,000 sensors behind it. Losing each dead
relay's subtree for one round gives a coverage of about 0.99, and the target is 0.995. But twigs sleep, and
without acknowledgements an orphan does not know that it is one.

## Who repairs

| design | for | against |
|---|---|---|
| orphans find a new parent | local, and quick | 5% of twigs miss their parent's frame each round, and checking costs about 0.7% of raw. The old parent may have counted the orphan already |
| the gateway fetches orphans' values by source route, and fixes the tree later | no change to the tree mid-round | two mechanisms, and a limb's summaries would need a tunnel |
| **the gateway sends new routes inside an ordinary pass** | one mechanism for repair, rotation and adoption | twigs must be woken |

Only the last was built. The gateway has the survey and mains power, and knows exactly who is missing.

## Waking twigs

First each twig's eight bells depended on its number alone. A call then gained one twig hop for each bell. That
was enough on the reference sites, whose twigs are three or four deep, and the rival in `mesh-links.md` still
ties there. But a 300-sensor strip with no trunk is 17 deep, and its far end could never be reached. Six bells
now mirror the planned slot, so a call runs down a path at 28 slots a hop. Two still depend on the number, for
strangers.

## How coverage moved

Of the whole roster, dead sensors included, over 120 rounds of `faults`.

| change | seeds | coverage |
|---|---|---|
| first version | 1 | 0.943, with 13 rounds incomplete or refused |
| send only urgent orders, and stop waking in time | 1 | 0.998 |
| the same, on other seeds | 2 to 6 | 0.39, 0.989, 0.989, 0.992, 0.999 |
| patience after a lost acknowledgement; no blame in storms | 2 to 9 | 0.9959 to 0.9990 |

Seed 1 alone would have let me stop at the second row. The 0.39 was a spiral. A missed final call left limbs
expecting their next call at slot 2,900, so they were blamed, which made the round late, which lost the next
final call, until all 6,000 were absent and the round never had time to call them back.

## Rules that came from failures

- **Blame slowly when many are silent.** Orders are break-before-make, so changing the tree in a storm does
  more harm than the storm. Such suspects need two rounds of silence.
- **Every wait needs a way out.** Three livelocks were "no time this round", for ever: for orders, for the plan
  in a 70-hop mesh, and for a node whose order was always just too late. Each now has a deadline in rounds.
- **Fixed cells repeat their collisions.** A relay's BUSY fell on its child's only bell in every round, and two
  strays knocked at the same door for ever. Calls now come first, and knocks are drawn by hash.
- **A small repair must not risk the round.** An incomplete round loses 6,000 readings, so a repair for a few
  runs only if two more passes would still fit, and never while a station is waiting.

## Bursts

With 20% loss in spells of 50 slots, 12 polls in a row all failed often enough to cover only 0.31 of a 25-hop
mesh. Patience now outwaits seven spells when the site gives their length, and coverage was 0.955. The same rule
at 500 slots made every round miss its deadline (0.02, against 0.41 without), so it stops at about 110 slots.
Long outages on every link would need a second parent for each limb, which is not built.

## Left as it is

A rebooted sensor does not know the time, and all planned frames fall in 2 s of each 30, so it scans for half
a round on average: 100,000 µC or more. That sets the worst-off life on `faults` at 1 to 2 years over 100 rounds.
It is 0.002% of a battery for each reboot, so I did not trade steady bytes for it.

## Many gateways

All gateways wait for the slowest, and I had tuned on one. With three, a span that died and returned twice left
verdicts at 20 to 30 s for the 12 rounds that remained, with two incomplete and one mesh dropped. It fed itself:
one gateway's repair made everyone late, a late last call cannot carry orders, and overdue orders made everyone
repair. Neighbours also went on adopting sensors that had just come back, and stole their relays.

Now a few sensors are worth a pass only if their loss is fresh, bells reach to slot 2,100 in place of 1,750, a
rebooted sensor waits 8 rounds for its own gateway, and a returning gateway takes back only sensors on which
nobody depends. The same scenario then had every round complete from the first after each return, at 14 s and
then 8 s. On `faults`, seeds 2 to 9, coverage of the roster stayed at 0.9971 to 0.9991.

That was not enough. [Loans](mesh-loans.md) and [outages](mesh-outages.md) have what replaced it.

## A repair that voided its own pass

On `faults`, 2 of 16 fresh seeds had an incomplete round, which alone takes coverage to 0.991. The earlier sets of
five had missed it by luck. Both rounds had the same cause. A repair moved a twig, and its old parent's order ran
out of bells, so two trunk nodes held the value. That voids the pass, and on a trunk that repairs had made 16 and 25
hops tall there was no time for another.

The call now tells the old trunk node to forget such twigs, which needs no bell. My first try looked them up in the
last pass's rolls, and changed nothing: they had been behind the dead relay, and were in no roll. They now come from
the routes that were last confirmed. In 30 seeds no round was incomplete, and one pass was voided where 24 seeds
had had three. The worst seed covered 0.9950 of the whole roster, dead sensors included: a repair at 30% loss can
still fail, and cost a subtree for a round or two.

That did not end incomplete rounds. Of ten more seeds, one (724) had two, and coverage 0.9817. In round 81, at 30%
loss, a repair brought back 1,720 sensors but ended at slot 2,339, with no time for the query that followed. In
round 105, a repair for five sensors took a pass, and a relay then died between the next two. At f3e15b4 that seed
has none, but any change reshuffles a run. [The wide query](wide-query.md) is what ended them.
