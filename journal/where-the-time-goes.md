# Where the time goes

The main job is a round, from the reading to the saved verdict.

## The questions for separate machines

1. With 1,000 fully simulated meshes, when have half, 90% and all of the hosts finished each phase, and what were the machines doing meanwhile?
2. Is every warm round saved within 15 s on the new firmware?
3. Does a true loss of power during a change of membership lose anything?

One machine cannot answer them. A mesh takes 400 MB and a third of a core, so 32 cores hold about 100. The model gateways that stand in for the others only replay the times that
the firmware once had, and a rehearsal with them says nothing of its tail. A killed process keeps its unsynced writes.

[Five meshes to a core lagged](thousand-meshes.md), so the smallest cluster for the first two has 42 machines of 8 cores and 3 of 2. The third needs five machines of one core.
