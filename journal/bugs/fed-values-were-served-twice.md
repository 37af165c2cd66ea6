# A client that paged through the values got fed readings twice

**Found by.** A model testing a feed beside a mesh.

**How it showed.** Seven of one sensor's 59 readings came under two round numbers, with no fault at all.

**Cause.** A fed reading is newer than the mesh's last round. It was served with that round, and moved to the next once that was saved and was nearer.

**Fix.** A fed verdict stays with the nearest of the rounds that were saved before it. A later verdict of the same time joins it there, so that it repeats none of its readings.
The round can now be far from the reading, as when the mesh plays an old file. So the station chooses a period's values by their times, where the client took the period's rounds and one on each side.

At first this also gave other rounds to the values of old logs, which the test of 0.5.0's stored data showed. A station's opening note now says that its release keeps them in place, and those before the first such note are placed as they were.

**What lost.** Holding a reading back until its round is final would hide all fed values while the mesh is down. Serving it with the round to come would make a client skip that round's own values.
Taking the last round that is no later, and not the nearest, still moves it, as a mesh's round is saved long after its time.

**Cost.** A client that has read a round does not see what joins it later, as before. It follows the fed side through `/api/fed/values`.
The `export --from` of 0.5.0 can miss fed values at a later station if the mesh was more than a round behind them.

**Tests.** `test_a_client_that_pages_through_the_values_gets_no_fed_reading_twice`, and the two after it.
