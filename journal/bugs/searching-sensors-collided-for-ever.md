# Sensors that searched alike collided for ever

**Found by** the fault simulation, in seed 8100014 of `--odd`. Eight gauges of a girder were out for over 60 rounds, though a sound hub heard them all.

**How it showed.** Gauges lose their parent, and the same neighbour is left to each. One alone is back in four rounds. Two, four or eight were all still out after 100 rounds on links without loss.

**Cause.** A sensor whose value has not been taken for two rounds tries each of its ways as soon as that one's cell comes. Nothing in that is drawn, so sensors with the same neighbours send in the same slots of every round.

**Fix.** After eight such rounds it sits out half of the rounds, by lot, and later up to three in four. The cells give the rounds until all were back.

| gauges | before | from the eighth round | from the fourth |
|---|---|---|---|
| 2 | Over 100, and 52 where links lose 5% | One after 12, the other over 100 | 12 |
| 3 | Not played | 41 | 22 |
| 4 | Over 100 | 41 | Three after 20, one over 100 |
| 8 | Over 100 | 67, and 80 with loss | Over 100 |

The one of two that stayed out had gone to rest, and got no invite from its one neighbour. That is [a known issue](sensor-with-one-sound-link-stays-out.md). The eighth round was chosen since a lone sensor has tried all its contacts by then, and since shorter troubles keep their bytes.

**Cost.** A lone sensor whose link comes back after a long search may miss up to three more rounds, on average.

**Test.** `test_sensors_that_search_alike_do_not_collide_for_ever`.
