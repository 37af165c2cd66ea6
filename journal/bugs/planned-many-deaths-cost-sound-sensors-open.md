# On the planned mesh, many deaths cost sound sensors their readings (open)

**Traced by** a model, in one run of the test's site.

**How it shows.** In a strip of 1,000, 150 sensors die in rounds 10 to 28. Up to 217 live ones are then missing in single rounds, until round 59 at least.

**Likely cause.** The schedule that starts in round 32 was made in round 8, so it seats all the dead. Its start also resets the count of strained rounds, so no other
is made for 30 more. Meanwhile about 250 values a round go by name. The missing sensors are nearly all attached, and each has a live way: their values, or a whole
report, are still in the mesh when the round ends.

**Lessened** by [trying dead ways last](planned-few-deaths-cost-hours-open.md). Up to round 59, two seeds lost 2,903 and 1,482 sound readings before that, and 1,453 and 281 with it.
The worst round is no better. In the first seed, the branch that stays out reports by a trail of over 20 hops, and gets no call. Its mends are replaced before they have all arrived.

**Attempts that failed.** Carrying the count of strained rounds over a schedule's start lost 1,160 and 781, against 1,666 and 775, with an earlier form of that fix. It changed nothing in the test's rounds, and was not kept.

**Lessened again** by [heirs, new seats, and making a schedule afresh that has lost an aggregator](../planned-lost-readings.md#deaths).
The test passed with two of the firmware's intermediate forms, and fails with the last. Mends take several rounds to get past dead sensors.

**Test.** `test_sensors_behind_many_scattered_dead_ones_find_another_way`, which is expected to fail.
