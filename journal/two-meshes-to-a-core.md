# A thousand meshes, two to a core

## The questions for separate machines

1. If the hosts keep time, is every round of 1,000 fully simulated meshes exact from round 1, and every warm one saved within 15 s?
2. What do a revision, and hosts that come back, do at that size? No large run has had either.

One machine cannot answer them. A mesh takes 450 MB, and 7 CPU-seconds in each round of its census, so 32 cores hold 64 that keep time.
[Three to a core lagged](where-the-time-goes.md#the-second-table) by 11 to 15 s in those rounds. The smallest cluster with two to a core has 63 machines of 8 cores for the hosts, and 3 of 2 for the stations.
