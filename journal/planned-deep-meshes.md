# Planned meshes of 75 hops or more

Two tests that had passed began to fail. I suspected the first round's early call, the query that breaks off a repair, and longer plans. The traces pointed elsewhere.

## An incomplete second round

On a chain of 100 hops, the first round ends too late to send its plan. The stations had begun to ask that plan in the second round, as a large fleet needs.
Its replies are over twice as long as a refinement's, and the pass ran into the census.

| option | result |
|---|---|
| Call the trunk early after a plan has gone unsent | It gained 150 slots, which was too little |
| Ask the plan only with over 50 gateways | It cured the chain, but 16 meshes need the plan too |
| Refine again if one refinement decided the last round | It cured the chain, and failed the test of 16 meshes |
| **Ask the plan only if a pass leaves a quarter of the time to spare** | Both pass |

## Letters behind a schedule

A strip of 75 hops gets a new schedule, and five rounds later a letter for each sensor. The test had passed by luck: that older code left 220 and 26 sensors out on two other seeds.

The downlink there has 14 slots for a hop, which a full parcel takes. Parcels that were held up were joined, reached 2,400 bytes, and then made about one hop a round.
Each letter took its sensor's route along. And a parcel outlived the gateway's memory of its way, so that two senders jammed each other at one receiver.

Cells are the sensors that were still out 21 rounds after the letters, of 295. The first is the test's seed. Other work came before the last two rows.

| half-size parcels | no joining | routes wait for letters | ways are remembered for 24 rounds | out, by seed |
|---|---|---|---|---|
| | | | | 145 |
| yes | | | | 162, 31, 0 |
| | | | yes | 186, 32, 224 |
| yes | yes | | | 15, 1, 53 |
| yes | | yes | | 132, 0, 0 |
| | yes | yes | | 0, 17, 78 |
| yes | | yes | yes | 155, 0, 0 |
| yes | yes | yes | | 2, 0, 0, 0, 0 |
| **yes** | **yes** | **yes** | **yes** | 0, 0, 0, 0, 0 |

All four apply only where the mesh is deep and a hop has under 16 slots. They were not tried elsewhere. The slowest seeds still take over 16 rounds.
