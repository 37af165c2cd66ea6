# Among hundreds of neighbours, the first rounds are dear (open)

**Found by** `test_the_median_sensor_of_a_dense_mesh_lasts_three_years`, which is still expected to fail. A model traced it.

**Cause.** With 500 neighbours, a sensor listens in nearly every slot of a census. Two of the test's four rounds are of the census, which takes four rounds of a day's 2,880.

**Attempt.** A sensor listened for only 24 of its neighbours. The median fell from 2,492 to 1,254 µC a round, which passes. A disc of 500 with 100 neighbours and a wrong survey lost no reading in rounds 4 to 59 either way.
But over a day that saves about 3.4 µC a round, of the 2,283 that three years allow, and leaves 19 links in 20 unmeasured. It would improve the test's figure and hardly any battery's life, so it was not kept.
