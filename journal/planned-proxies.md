# A sibling repeats a lost seat

Figures are from single runs of `python -m benchmarks.ledger` on 6,000 sensors and seed 7101, unless they say otherwise. The trunk still had its former detours.

## The problem
A link that fades or has died fails every retry. Its values then took about four acknowledged hops through the backups, and so did a copy whenever only the
confirmation was lost. That was 7.2% of raw on `fades`. An aggregator also paid 250 to 340 µC a round for idle backup cells.

The roofline is one listen, if a neighbour must be told that it is needed. But a sibling need not be told: it hears which cells their parent lacks.

## Options
| option | outcome |
|---|---|
| A doorbell cell, which opens the sweeps | Not built. A collision sounds like silence, so the bell needs as many tries as the cargo, and each is a listen |
| Ancestors listen only when their subtrees lack a value | Not built. A helper's ancestors cannot know. By arithmetic it saves about 40 µC of a day's mean |
| **A sibling overhears the second try and repeats it. A child that hears nothing asks that sibling, which drops the copy** | Chosen |

## Each change
| change | by itself |
|---|---|
| Proxies, and any ancestor drops a copy | Backups and cells together fell from 19.0% of raw to 17.1% on `steel-fades`, though the first is of rounds 100 to 139 and the second of 100 to 219. On `fades` and `traffic` their sum stayed the same. The 20 worst of `traffic`'s first shift paid 199 µC for backups, against 277 |
| The same, with the planner's other changes, while 90 of 600 sensors reboot, on five seeds | Loads left to the fallback fell from 227 to 116, and readings that others lost from 438 to 173. The second figure is mostly dead aggregators, and swings threefold with any change |
| An aggregator counts its members after its children's reports have come, and a helper of another cluster is sought further out | On paper, the values whose first helper sends them by name up the whole trunk fell from 7% to 3% on `steady`. That was with tolls of 9 and 5 hops, which are now 6 and 3.5. It was not played alone |
| Links count as fading only if the gateway's own seats lapse too ("Spare the hubs that later trunks need, and let siblings repeat a lost seat"; since removed) | `traffic` and `field` had been taken for fading by their trunks' breaks. `traffic`'s 20 worst paid 298 µC for idle backups and 153 for the fallback. With all changes and a draft of the new detours they pay 79 and 129 |

## What failed
- **I expected proxies to halve the backups on `fades`.** Its links are drawn at random, so two children of one parent seldom hear each other. One seat in nine has a proxy there, and two in three on `steel`.
- **Each sensor deciding for itself whether links fade.** Without more cells the backups collided, and 1,500 sensors made 140 hand-overs a round in the fallback, against 13. `steel-fades` lost 25 readings a round.
- **The gateway's seats alone as the sign of fades.** In the first 20 rounds `traffic` had 13 lapses and `steel-fades` 18, as one poor link dominates. As a second sign it missed true fades where the gateway has few children.
  With it, 600 rounds of `steel-fades` covered 0.980 and took 29% of raw.
  It went once the new trunk had ended most false breaks, which were siblings colliding.
- In the test with reboots, these left more to the fallback than the 107 to 116 loads without them: backing off further after each failure (144), giving siblings different helpers (150 to 169),
  shunning helpers under the same parent (130), one try in a cell (155), and a late slot for every second repeat (134).
- **Four sweeps of the fallback in place of six** save 44 µC. Values did about as well, but `traffic` lost a branch of 1,800 sensors for three rounds. Six stay.
- One test cut half of all links in use, and passed by its seed: the former firmware passes 4 of 12, and this one 2 or 3. In the two cases that I traced, all values arrived, and a call along the stray reports' ways then outlasted the round. It now plays eight seeds, and is a known issue.

## What is left
Under `fades` the backups still take about 7% of raw, and the gateway's neighbours pay about 900 µC for the fallback. Its busy and warned states remain. They cost `traffic`'s worst 25 µC, so they were not the cause there.
