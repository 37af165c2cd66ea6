# A tree too slow for its own orders

*This mechanism has gone. Its code last stood at 06183f1.*

## The problem

Three seeds in 5,857 of the fault simulation never recovered: 70194, 102981 and 103286. All were `packed`, on a disc
with three neighbours a sensor. Their verdicts were exact, but 4 to 45 sensors stayed unreached.

`packed` may not grow a trunk, so in 70194 repairs took the tree from 15 levels to 45, and the twig phase from 447
slots to 1,694. The tree came back to 18 levels, but cells are only ever lifted. Orders could then start only after
most bells had rung, so the orders that would have helped never arrived. Trunks already had a cure, a new tree after 8
rounds without time for a pass, but it threw away all that the gateway knew.

Three seeds are too few to choose a design by, so I fixed the scenario to the worst case (`packed`, a disc, degree 3,
one mesh fault a round) and played seeds 0 to 399.

| design | never recover | over 20 rounds | over 40 | mean rounds |
|---|---|---|---|---|
| No new tree without a trunk (1d4bb07) | 11 | 28 | 7 | 6.9 |
| A new tree when the schedule's own rule finds no room for orders | 1 | 23 | 8 | 7.0 |
| The same, blaming nobody for 6 rounds after it | 1 | 22 | 6 | 6.6 |
| The same, for 12 rounds | 1 | 23 | 7 | 6.7 |
| A new tree when an order has been stuck for 16 rounds, if it is a third quicker | 0 | 30 | 9 | 7.3 |
| Stuck for 8 rounds, and a fifth quicker | 0 | 18 | 4 | 6.6 |
| **Stuck for 8 rounds, and a third quicker** | 0 | 17 | 3 | 6.1 |

Seeds that never recover are left out of the last three columns, which flatters the first row.

## Why two earlier tries had failed

Replanting when the phase filled half the round left four sensors unreached after 150 rounds. Replanting by the
schedule's rule recovered 70194 in 74 rounds, after five new trees: each made most sensors missing, and blaming
them stretched the phase again. I put that down to the blame, and expected a pause in blaming to be the cure. Rows two
to four show that the pause hardly matters.

Two other things differ now, and I changed them together. The gateway used to start with a new list of orders, and so
rang every sensor at the bells of its *new* cell, which it did not yet have. Now the tree is replaced inside the
router, and the record of what each sensor was told survives. And a caller spent its five bells before a sensor with an
old, late cell had reported and begun to listen. It now starts after that cell.

## Why the trigger is a symptom

The schedule's rule is a model, and seed 35 slipped past it. In 60 s rounds its twig phase left room on paper, but
every repair ran out of bells 16 hops down and then left no time for the last call. An order that stays owed is the
trouble itself, whatever its cause. The required gain keeps a large mesh from paying thousands of orders for one
stuck sensor: in 128 hours of `faults` no tree was replanted.

## Not built

- Lowering cells as the tree gets shallower. Each move needs orders to a node, its parent and its children, at the time
  when orders do not get through.
- Refusing a detour that leaves no room for orders. A relay that is dead for good would then strand its subtree.

If deaths really do force a slow tree, and an order is stuck too, the gateway will replant, find the same deaths and
repair again, every 14 rounds or more. No seed tests that, as every fault in the simulation ends. On the bridge, with
one sensor in 30, 8 or 4 dead for good, no tree was replanted in 70 rounds, and coverage was much as before.
