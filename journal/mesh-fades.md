# Fades: not solved

## The problem

On `fades` each link's 5% of loss comes in spells of 5 s, on all frequencies at once. Hopping does not help, and at any moment about 300 of a
tree's 6,000 links are down, one or two of them on the spine. The target is 0.999 at a fifth of raw. The first protocol covered 0.37 to 0.53.

## What was built

| design | result |
|---|---|
| the usual patience, then rescue | nearly every round needs an open rescue, which meets new fades |
| a forwarder gives up early, so that the pass stays short | 0.05 |
| **a period of 1 s, so that polls outlast a spell** | 0.9996 in good stretches; 0.27 to 0.91 over 120 rounds, by seed |
| the same, keeping the tree while passes run late | no gain; not kept |

Patience works for one pass, but each hop may add 5 s, and the standing pass takes 16 to 29 s. That leaves no time for a second query, or for the steps of growth.
Most of the loss follows a change of shift, when the new tree is incomplete or an appointment was lost.

## What to try next

Waiting adds up along a path, and a second way does not. Named values may already take any way, so a forwarder could try a backup parent after two polls.
The spine needs a pair of nodes at each step. Neither has been built.
