# A confirmed pin of a sensor that was just added was not listed

**Found by** a model testing the stations.

**How it showed.** A revision added a sensor, and it was pinned at once. The answer was 200, with a list that lacked the pin.

**Cause.** The pin was checked against the latest revision, but the list was made under the last round's.

**Fix and cost.** The list begins with the pins of sensors whose revision is still to come into force. It costs nothing.

**Test.** `test_a_pin_is_listed_before_the_revision_that_adds_its_sensor_is_in_force`. No attempt failed.
