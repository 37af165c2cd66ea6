# A thousand simulated meshes

## The questions

1. Do 1,000 fully simulated meshes on the planned firmware, with reboots and kills, get their verdicts saved in 10 s (median) and 15 s (worst),
   with none `incomplete` and none wrong?
2. What does a real loss of power at the stations cost under that load? A killed process keeps its unsynced writes, so one machine cannot tell.

One machine cannot hold them: a host of one mesh takes 290 MB and 1.5 CPU-seconds a round, most of them in the round's first 8 s.
Five meshes to a core should keep up with the clock, so the smallest cluster has 25 machines of 8 cores for the hosts, and 3 of 2 for the stations.

A second run of the same size asks whether the cures for what the first found hold: a cold start with no `incomplete` round, late branches in the verdict,
and gateways that find a station again within seconds of its loss of power.

In that run the hosts lagged by up to 16 s in the census rounds, which take 4 to 5 CPU-seconds a mesh. So a third, with three meshes to a core on 42 machines,
asks whether the cold start holds on hosts that keep time, and whether every gateway is back in the round of a loss of power.
