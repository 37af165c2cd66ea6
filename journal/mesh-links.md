# The link layer: who confirms what

*This mechanism has gone. Its code last stood at 06183f1.*

## The problem

Every sensor must send one frame a round, and that alone is about 7% of raw collection. An acknowledgement is
as large as a frame, so TSCH's usual way doubles the floor and misses the 10% target before any data is sent.
Yet coverage must be 0.9999 at 5% loss, and survive 30%. Each sensor must also hear a nearer neighbour every
120 s, or it loses the clock.

## The options

`python -m benchmarks.alternatives.link_layer SITE` patches each rival into the real firmware. Reference sites
of seed 41, which nothing was tuned on; 60 rounds, and 120 of `faults`; commit d3cbaf6. One run each.

| design | `steady`: of raw | worst, years | `drift`: of raw | worst, years | `faults`: of raw | of the roster |
|---|---|---|---|---|---|---|
| **poll for what was missed** | **8.19%** | **10.30** | **9.92%** | **4.31** | **11.09%** | **0.9990** |
| acknowledge each report | 14.21% | 7.47 | 15.94% | 4.04 | 16.68% | 0.9990 |
| whole values, not changes | 8.98% | 9.37 | 10.77% | 4.26 | 11.89% | 0.9990 |
| half the bells | 8.19% | 10.15 | 9.76% | 4.38 | 10.77% | 0.9972 |
| bells by node number | 8.19% | 10.32 | 9.92% | 4.31 | 10.75% | 0.9989 |
| siblings 7 slots apart, not 14 | 8.18% | 10.05 | 9.91% | 4.18 | 10.90% | 0.9956 |

The rivals ran on the tree that was tuned for the design as built, which flatters it a little in years. The
coverage on `faults` turns on one or two rounds, so its last column is noisy.

Acknowledgements do win somewhere: the median sensor lives 16.7 years against 15.5, since an acknowledged twig
need not listen again. Half the bells would give it 18.3. Neither helps the worst-off sensor, which is in the
trunk, so the charge went to bytes and to repair.

## Why silence can be trusted

A twig that hears no poll cannot tell "received" from "the poll was lost too". The way out costs no air bytes:
the twig listens to its parent's *own* report. A parent reports only when it has stopped waiting, so that frame
is a confirmation, and it keeps the clock as well. A twig that misses it stays attentive for 16 more periods.
That happens in 5% of rounds and costs about 17 µC a round on average.

I planned one broadcast naming all the missed children. At 5% loss a parent rarely misses two, so a poll for
each child costs the same, and lets one state machine serve reports, fragments and replies alike.

## Elastic time

Fixed windows for each level would have to fit the worst of 100 links at 30% loss: about 50 slots a level, on
paper, against 18. So appointments are tight, and a late child says BUSY. A pass then takes the sum of the real
delays on one path. When the relays had no priority for BUSY, a relay in a long burst starved its own parent of
it and was given up: `classic`'s cold round lost 1,104 sensors that way.

## Wrong guesses

- **"A lost acknowledgement only wastes a few calls."** At 30% loss a fifth of calls arrive and lose their
  acknowledgement. The child is then busy with its own children and deaf to repeats, the parent used up its
  patience, and it blamed a healthy limb. By my estimate nearly half of such passes lost a branch. Four of five `faults` seeds
  covered less than 0.992, and one 0.39. Patience now starts afresh at the time of the reply.
- **"Membership rarely changes, so resend the report whole."** In `packed`, one note about a bad link made a
  relay resend 1,000 keys, which made its parent late, and so on up: 23% of raw and 0.3 years. Reports now
  carry edits, and `packed` fell to 9.3% and 3.7 years.
- **"Seven slots between siblings is plenty."** On `drift` a summary is five frames, the gateway was still
  polling one neighbour when the next began, and whole bursts went twice: 458 to 506 µC a round in sending at
  the worst relays, against 340 to 420 with room.
- **"Play a round only if the clock lasts to its end."** With 45 to 90 s rounds, two misses then lost the clock.
  A sensor now plays as long as its clock lasts, and long rounds end with ticks.

## Not tried

Coding a twig's changes against its neighbours' (traffic is local, so perhaps a bit a value), and letting the
trunk skip the final call when nothing changes. The final call is about 110 of the worst relay's 650 µC, but
without it a lost query looks like no query.
