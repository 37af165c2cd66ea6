# Knowing whose readings were counted

*This mechanism has gone. Its code last stood at 06183f1.*

## The problem

A verdict must name exactly its sensors. Relays die, orders to change parent get lost, nodes reboot with old
routes, and two gateways may claim one sensor. A healthy round should spend nothing on all this.

## The options

| design | bytes in a healthy round | why it lost or won |
|---|---|---|
| a bitmap or list in each summary | 125 B a branch, on top of a 150 B summary | a third frame at the worst relay |
| exceptions to a numbered version of the tree | none | The gateway must know which version each node runs. After a lost order it does not, and versions wrap |
| a count and a hash of the members | 4 to 6 B | exact only with high probability, and a mismatch does not say who |
| **rolls, sent until confirmed** | **none** | chosen |

These were compared on paper, and only the last was built. A trunk node says what it really merged, so the
gateway needs no belief about the tree at all. Routing can then be sloppy, with orders lost or half applied,
without touching exactness. That separation paid for itself: the fault simulation found crashes and livelocks
in repair, and no wrong verdict.

The price is the first round, in which all rolls travel whole: about 1.1 KB a branch, and 17.5% of raw against
8.7% in the next.

## A node lost between passes

Subtracting a lost subtree from earlier counts fails once counts saturate at k + 1, and needs each relay's old
summaries at the gateway. So the gateway files summaries under their coverage, and asks the earlier queries
again when it changes. That costs one more pass in a rare case. An older file is still a true snapshot, so if a
repair makes things worse, the better file is answered.

## Subtle cases, found by reasoning before they happened

- A roll confirmed by one gateway says nothing to another. Each call names its gateway, and a change clears
  the confirmation. My first version also cleared it on the very first call, so every roll was sent twice at a
  cold start, and `classic` had no time left for its query.
- Two gateways can issue different plans in one round. A plan's name is therefore its gateway and its age.
- A node that regains the clock mid-round may be called before it has sampled. It must not send the last value
  that it held, so values are dropped whenever a round opens.
