# The dearest rounds

*The rotation's orders and the trunk described here have gone. Their code last stood at 06183f1.*

Each round must stay below 20% of raw collection. In a whole day of `drift` (seed 71, commit aaded89) round 2,486
took 20.4%, with no fault. It was replayed with every pass logged.

## What happened

| pass | ended at slot | bytes that the gateway's neighbours sent | why |
|---|---|---|---|
| standing survey, in buckets of D/3 | 578 | 1,322 | |
| 37 rotation orders, and the survey again | 1,685 | 1,747 | Overdue orders go out before the verdict |
| the survey a third time, and a pull | 2,570 | 7,811 | It was the last pass that fitted |

The round before needed 2,010 bytes in all. Three things met:

1. **A last pass may not guess the top-n cut.** It pulls everything above the proved cut, and a coarse survey proves
   little. The planner prices the guessing pull only, so it never saw this cost.
2. **A repair and a last pass ask every earlier query again**, so that the answers are about one set of readings.
   Every subtree sent its survey again, though most had not changed.
3. **Rotation had grown the trunk** from 74 nodes to 113, and a pass costs air in proportion.

The first guess was that the data had jumped. It had not: without radios, that round is an ordinary one.

## How fine a survey must be

Without radios, four branches, 1,680 rounds from six stretches of four days of `drift`. Bytes that a branch sends
in a pull that may not guess, by the width of the standing survey's buckets:

| width, steps | about | median | most |
|---|---|---|---|
| 19 | D/3 | 1,467 | 1,569 |
| 20 | D/3 | 115 | 1,986 |
| 13 | D/4 | 1,058 | 1,646 |
| 14 | D/4 | 187 | 942 |
| 9 | D/6 | 125 | 525 |
| 4 | D/12 | 93 | 717 |

The same rounds with guessing allowed, in µC at a branch:

| the planner may choose | mean | 99th percentile | `fast ramp` | `jumping` |
|---|---|---|---|---|
| D/3, D/6, D/12 | 1,039 | 1,588 | 595 | 585 |
| the same, rehearsed on 8 rounds and not 2 | 1,037 | 1,494 | | |
| D/4, D/6, D/12 | 1,026 | 1,472 | 604 | 560 |
| **D/6, D/12** | 1,034 | 1,326 | 637 | 560 |

D/4 has the best mean and was the first choice, until the first table showed that it keeps most of the danger.
Guessing in a last pass was not tried: a wrong guess there is an incomplete round.

## An answer crosses a link once

A call now says how many of its queries the parent already holds answers to. A limb whose reply carries no news of
any roll has the same readings as before, so it leaves those answers out. Only the paths on which coverage changed
send again. The alternatives were to ask only the new query in a last pass, which leaves no usable answer if that
pass loses a limb, and to compare checksums, which would make exactness a matter of odds. Neither was built.

To reproduce the round in a minute: rounds 2,460 to 2,519 of that day, a tree aged by 2,000 rounds of modelled
rotation (100 trunk nodes), and rotation's orders forced out before the verdict in every fourth round.

| survey | answers held | dearest round |
|---|---|---|
| held at D/3 | no | 19.7% |
| held at D/3 | yes | 18.3% |
| the planner's own, with D/3 allowed | no | 16.2% |
| **the planner's own, D/6 or D/12** | **yes** | **15.7%** |

`tests/mesh/test_repeats.py` and `tests/detect/test_plans.py` hold each part on a small site.

## What is left

Whole days of `drift`, by seed. Each cell is the dearest round after the warm-up, and the worst-off sensor's years.

| seed | before (f3e15b4; aaded89 for seed 71) | after (f3e15b4 with this page's three changes) |
|---|---|---|
| 71 | 20.4%, 6.00 | 13.2%, 6.34 |
| 201 | 14.8%, 5.89 | |
| 202 | 16.3%, 6.01 | 14.6%, 5.99 |
| 203 | 15.3%, 5.99 | |
| 204 | 14.3%, 5.78 | 13.4%, 5.77 |
| 301 | | 13.5%, 6.30 |
| 302 | | 14.9%, 5.96 |

Only on seeds 301 and 302 was every verdict of the day checked. Over a whole day the paired seeds gained no life, unlike
in the first hour (below). Why was not traced.

The dearest rounds are now those whose final call carries rotation's orders. The call waits some ten seconds for
twigs' bells, and polls and BUSY frames rise from about 15 KB to as much as 74 KB. Such rounds add up to 5% to the
busiest relays' mean charge. They were left alone. Nothing enforces the 20%: it is measured.

The trunk does not grow for ever. It had up to 143 nodes near the end of a simulated day. By the charge model alone,
over ten days of two seeds, it had 113 and 102 nodes after the first day, and 76 and 74 after the tenth.

## Where the busiest relay's charge goes

`drift`, seed 212, rounds 20 to 44 at commit f3e15b4, from the trace of a gateway's neighbour with 1,396 sensors:

| | µC a round |
|---|---|
| sending summaries, 8.9 frames | 545 |
| receiving them, 7.2 frames | 369 |
| hearing and passing on the pull's call | 158 |
| the final call | 118 |
| receipts and polls | 116 |
| two twigs, and "all in" | 102 |
| sampling and sleep | 100 |
| idle listening | 74 |

It sent far more frames than it received. A parent remembered one reply length for each child, so a one-frame pull
made it expect a one-frame survey. If that frame was lost it stopped listening, and the resent burst ran over the
next sibling's appointment. In 38 rounds 217 long frames found the gateway deaf or collided. With a length for each
pass, 9 did.

| tried, on seeds 211 to 216 | worst-off, mean µC | kept |
|---|---|---|
| before | 1,480 | |
| a reply length for each pass | 1,432 | yes |
| and 120 routes changed at a time, not 40 | 1,421 | no: under 1%, from two seeds |
| and the first tree built for a busy trunk | 1,381 | no: `steady` goes from 643 to 837 |

A survey that is fine only near recently sparse places, and three times as coarse elsewhere, took the cost model's
mean from 916 to 888 µC. It needed a code for each width and a review twice as often, so it was not kept.
Calls repeated after a lost acknowledgement cost the busiest relays a further 15 to 100 µC, and are untouched.

All three changes, on seeds 401 to 406, which nothing was tuned on. `oddspan run`, 120 rounds, every verdict checked:

| site | measure | at commit ca6bc6d | with the changes |
|---|---|---|---|
| `drift` | years, by seed | 4.44, 4.91, 5.19, 4.79, 4.53, 4.54 | 4.94, 5.18, 5.25, 4.90, 4.77, 4.56 |
| `steady` | years | 10.30 to 11.16 | 10.30 to 11.16 |
| `faults` | coverage, mean and worst | 0.9961, 0.9914 | 0.9966, 0.9910 |
| `faults` | of raw, mean | 11.4% | 11.2% |
