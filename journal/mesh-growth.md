# A new tree for each shift

The figures here are of shifts of 48 rounds. [Shifts now last 96](mesh-shift-length.md).

## The problem

Whichever neighbour of the gateway carries the summaries spends far more than the rest. On `steady` it is about 1,100 µC a round,
against 150 for an idle neighbour and 250 for a leaf. On `drift` it is 3,200. Ten years are within reach only if that duty moves.
A tree that is only ever mended also gets worse with each repair, since a rescue takes the first offer and not the best.

## The choice

One mechanism does both jobs. Every 48 rounds a new tree is grown in the idle end of the rounds, while the old one serves.
It grows over links that pass a probe, a request and an acknowledgement, so it needs no survey and no table of link quality.
The gateway gives the shift to its least worn neighbour. Each spine node appoints its successor, and a worn sensor offers late, so it ends as a leaf.

Growth costs a sensor about 1,500 µC, or 30 a round. Longer shifts would save on that and wear the relays less evenly. Other lengths were not measured.

Giving the whole shift to one neighbour looks wrong, since two would halve each one's values. But a summary's size hardly depends on how
many sensors it covers. Two branches mean two summaries, so each neighbour would be on shift twice as often at nearly the same charge.

## What failed

- **A spine that follows the least worn neighbour alone** has no reason to go anywhere. It now heads for landmarks at the site's ends.
- **An appointment whose acknowledgement is lost** left parent and child with different slots for a whole shift. An aggregator's report now carries its slot,
  and an unacknowledged appointment passes to the next candidate. Long fades still cause this.
- **On a narrow strip** the gateway's resting neighbours blocked the spine's way to the other side.
- **A new tree stops soon beyond its own mesh,** so a gateway that hosted a neighbour's sensors dropped them at each shift. It now keeps its tree for up to eight shifts.
- **That choice came too early.** It was made at the first step of growth, so an outage that began later still cost 2,000 to 4,000 of 6,000 sensors at the change of shift.
  The gateway now calls the change off by a wave that forwarders pass on. At first a third of the guests never heard it: a sensor that kept its slot in a
  rescue may have its turn before its parent's. It now passes on what it heard a round earlier.
- **A dead gateway's tree goes on growing.** Having cut-off sensors leave it did not help: a few never learn that they were cut off, and one is enough to regrow it.

## What it means for measuring

A run shorter than a rotation shows the charge of a sensor on shift, as if it never rested: 2.3 years on `steady` over 10 rounds.
Life must be measured over many shifts. The reference gateway has six neighbours, so one rotation is 288 rounds.
