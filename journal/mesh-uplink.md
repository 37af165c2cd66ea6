# Confirming reports without acknowledgements

## The problem

A leaf's report is 2 or 3 bytes. An acknowledgement for each would add 6.4% of raw, which is half of the whole budget
for `steady`. Yet on `field` first tries often fail, and a child must learn quickly whether to repeat.

## The choice

A node has a cell in every period of 12 slots. There it sends its report if every child's is in, and otherwise a poll.
Both begin with a bit for each child that it has heard, and its children overhear them. A report that arrives so costs
its sender one listen and no bytes. The same poll tells the node's own parent that it is late and for how long, so a parent waits
for a live child and gives up a silent one.

Every try hops, on a frequency drawn from the sender and the slot. That alone removes most of what broke the first protocol on `field`.

## What was built and failed

| design | result |
|---|---|
| a waiting node skips periods, to save its polls | its parent misses the one frame that says so: 2 to 6 live branches given up in each round at 30% loss |
| a forwarder sends what it has by a deadline | in a fade every level cuts off the one below; coverage of `fades` fell to 0.05 |
| a parent's "cut off" counts as a missed contact | healthy children of a briefly cut branch went lost, scanned, and cut off their own children in turn |

## Schedules that kept in step

Most of the hard faults were two periodic things that shared a factor, so that one clash came back on every try.

- The beat on which aggregators listen for calls was twice the period. A call that met a cell once met it always. The two are now coprime.
- The gap between a parent's and a child's first slots equalled the period, so a child's retry fell on its parent's cell.
- A poll's answer slots shadowed a sibling's cell.
- The first hash for frequencies mixed too weakly: two senders that clashed in one slot often did in the next.
- A call hopped by its receiver alone, so a former parent jammed the new one on every beat.

The lesson is to look for common factors whenever a loss repeats with a probability that the links cannot explain.
