# Second ways in the planned mesh: dedicated cells, then shared ones

The forests have since given way to [sweeps over the usual tree](planned-safety-net.md).

Figures are from runs of 12 to 20 rounds on 6,000 sensors, with a script outside the project that counted each hand-over by its fate.
Such runs rank designs, and say nothing of a day. [The planned mesh](planned-mesh.md) has the scores.

## The problem
A seat fails for three reasons: a link that the survey got wrong, a parent that has died, or a fade of some seconds. A retry cures none.
On `fades` a tenth of the seats fail in each round, with about 1,500 values behind them.

## Shared or dedicated cells
| design | on `fades` | before the census on `field` |
|---|---|---|
| Any neighbour's shared cell, within the cluster. The gateway raises an *alert* when much fails, and everyone listens more (dada9e9) | 7,700 of about 16,000 tries collide. 50% of raw, and 70% of the failures are made good | Covers 0.14 to 0.6 |
| **Two backup forests, with a cell for each child; shared cells only after those** | 13 collisions. 26% of raw, and 20% once backups stayed in their clusters | Covers 0.65 to 0.85, and about 0.97 once the trunk is mended |

Shared cells cost nothing in a good round, which is why I built them first. But failures come together, and ways meet: all who have lost
one parent turn to the same few neighbours at once. A backup forest costs each parent 22 µC a round for each child, whether it is used or not.

The alert was a second mistake. Its test for fades also fired on `field` and `steel`, and it made a second protocol. Now each parent and child
notes whether its own retries help, and stops at two when they do not.

## A backup must end at the value's own aggregator
Only that aggregator may count a value, so from any other it goes by name to the gateway. With the nearest backups, 800 values a round
came by name on `fades`. With a price on foreign ones, 300 do.

## Most failures were not failures
A count of unconfirmed seats on `field` gave 6 a round on poor links, and 76 on fair ones. In those the values had mostly come, and the child had
missed both confirmations. It then sent copies down every way. A parent now confirms three times where a cell has lately needed retries.

| `field`, 8 to 12 rounds | unconfirmed on fair links | coverage | of raw |
|---|---|---|---|
| One or two confirmations | 76 | 0.99967 | 15.0% |
| The same after the last cell that came, not from the first try | 45 | 0.99965 | 14.6% |
| **And three on lossy links** | 29 | 0.99994 | 14.2% |

On `steel` the third confirmation costs as many bytes as it saves.

## Dead ends
I cut one link of a running trunk, at six depths, on `field` and on `steel`. Eleven cuts cost nothing. The twelfth was between `field`'s
only top aggregator and the gateway, and coverage over the next 13 rounds was 0.41. The top stepped back to a neighbour, whose best way was the top.
The report went to and fro until the sweeps were over. Two rules bring that run to 1:

- A sensor that has had to step back listens no more in that round.
- A way that has handed cargo back counts as having failed four times, not two.

## Islands
An acknowledgement proves only that a neighbour is there. A group that has lost the time can trade cargo for ever, each member content.
Twenty sensors stayed so for over 50 rounds on several runs. I inferred the lost clock from sound links that passed nothing, and did not measure it.
Now a sensor that has long bypassed its parent looks for a hail in every third round.

The same happened in an outage: the gateway's own cluster has no aggregator to send it to rest. Resting on the gateway's silence and any
leftover cargo sent a sensor with one deaf link to rest, and lost its reading. The sign is now that its own value has come back to it.

## What is still weak
- The fallback carries about 900 values a round. Beyond that it drops them, which is `field`'s first 80 rounds and all of `decay`.
- A seat that has died stays in the schedule until the next. Mending seats as the trunk is mended is untried.
- A report that has left the trunk takes one way. Sending it by two is safe, and untried.
