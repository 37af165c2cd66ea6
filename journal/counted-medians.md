# A median stands only with its count of readings

## The problem

Five ways were found to lose a median or to serve that of a part, and each of the three sources had its own idea of a rank. A feed counted readings plus temperatures,
and a mesh gave 1 to a finished block and 0 to all else. No rank could say "there were more readings than I have".

## The rank

| rank | why not |
|---|---|
| Readings plus temperatures, as before, with twice the readings for a gap | A gap must beat a median of fewer readings, and lose to one of as many. Without the count of temperatures, no sum does both |
| The same, with a tie rule in the archive | It changes what old logs serve, and stations of two releases would disagree |
| **The readings in the upper 15 bits; below them 0 for a gap, or one more than the temperatures** | |

The archive's own rule, that the highest rank stands, is unchanged, and so is the wire. A mesh's note carries no count, and adding one would cost every sensor radio. But a sensor gives its row only
once the block is over, so that row counts as "all". Only a block that is read out by cable while open has a real count.

Every new rank beats every old one. So a new gap could displace a true old median when an old file is merely read again. A book therefore begins a block with the marks of what was judged before, and
only a further reading gives a gap.

## Knowing that readings are missing

The first design kept a bitmap of each forgotten block in the book. The feed's spool already has one, `covered`, for good, and a new spool learns it from the log. Asking that also covers blocks which 0.5.0 pruned, and a lost folder.
It misses readings that no verdict could use, as they lacked a temperature, so [those are noted apart](bugs/cold-readings-left-the-median-of-a-part.md).

A wired gateway has no late records. It marks a block when it drops a round, or begins a file beside a damaged one. [A later fix](bugs/new-gateway-file-gave-the-median-of-a-part.md) added an emptied folder, and rounds that waited for a failed disk when it was killed.

A new reason for a gap would have made stations of 0.5.0 refuse the peer, so `no_room` and `restarted` serve.

## After a loss

A book stores the log and the loss under which its marks were made. When that changes it makes the rows of all its blocks again, a few at a time. A book of 0.5.0 has no such record, so the upgrade does the same.
Clearing the marks in the feed's audit would have left wired gateways out. Readings that are known only under a lost revision give a gap, until the feed judges them again.

For a mesh, setting the gateway's ledger back a week was the first idea. It costs five hours of a busier trunk for three days of medians, and reaches nothing of a file that plays faster than the radios. The host keeps
its confirmed batches instead, as a wired gateway does. In its checkpoint they would have been 7 MB every 5 s for 6,000 sensors, so they have a file of their own.

## Storing only readings

A block of 2 s rounds took 690 MB for 6,000 slow sensors, nearly all of it empty cells, and was pruned as soon as it had rows. A round now has a bit for each column and cells only for readings.
Columns are worked in groups of like length, so eight fast gauges do not make the table of the slow ones tall.
With rounds of 1 s and 6,000 slow sensors, an overload at a block's end now pages after 2 s, where the feed stood still for about 25.
A full block of 6,000 sensors and 480 rounds costs the same as before. In three turns on a busy machine, its rows took 0.59, 0.46 and 0.60 CPU-seconds before, and 0.37, 0.40 and 0.59 after.
