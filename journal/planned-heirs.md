# Heirs

## The problem

On `decay`, 15% of the sensors die within 70 rounds. The planned mesh covered 0.979 of that run, and grown trees all of it.
My first guess was the first measured schedule, which is made again at each aggregator's death and starts only in about round 170.

The trace showed something else. With 195 dead sensors and one dead aggregator, no reading was lost. The losses began with the *repair*.
An heir came with new seats for its whole cluster. Those 290 mends took about 20 rounds, and half of a new set of seats serves nobody.

## The options

These are single runs of seed 7101 in one process, over rounds 0 to 199 unless a row says otherwise. Each of the last three adds to the one before.

| design | coverage |
|---|---|
| New seats for the cluster, over all 360 rounds | 0.979 |
| A neighbour listens in the dead one's cells | 0.961 |
| Only the dead one's children get ways to the heir, in the backups: about 30 mends | 0.976 |
| Any sensor whose ways are all dead gets a new one, and a blocked sensor still helps in the backups | 0.983 |
| Each of those children gets a cell of its own; over all 360 rounds | 0.991 |

The second design assumed that a sensor's nearest neighbour hears most of its children. On these sites links are drawn among hundreds of sensors in range, so no member
heard half of them, and the first dead aggregator got no heir. That row is thus about the cost of doing nothing. It was never committed.

The fourth row's two changes were not measured singly, and the last two rows include the [new hails](planned-rejoining.md#hails-that-collided).
A sensor that the fallback left with cargo used to close its backup cells too, which sent more cargo to the fallback.

## Not built

A coming schedule is still made again when it loses an aggregator. Patching it would start a schedule that was made for a calm mesh, with three sweeps and narrow
backups, in the middle of the deaths. The installer's has eight sweeps and wide backups. That is reasoning, and was not measured.

## Still open

- Deaths on the trunk counted as breaks, so the next schedule took the links for fading, and lost about 60 values a round.
- Once a neighbour of the gateway has died, a few dozen separate loads jam the fallback within four hops of it.
- Among 900 dead sensors, the downlink delivers about 130 routes a round in place of 250.
