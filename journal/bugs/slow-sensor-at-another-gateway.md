# A slow sensor that another gateway read was never judged

**Found by** a model testing the feed.

**How it showed.** Each round listed it as `no_reading`, though a gateway had its reading.

**Cause.** Its home gateway counts it as heard and blank, and a sensor that two gateways count stayed with its home.

**Fix.** It stays with the gateway that has its reading.

**Cost.** None: such a round needed a second pass before too.

**Test.** `test_a_sensor_that_two_gateways_count_stays_with_the_one_that_has_its_reading`.

**Attempts that failed.** None.
