# A sensor that had just got power was given a charge of zero

**Found by** a model that saw a warning in fault simulations of the planned mesh.

**How it showed.** A host warned of a division by zero. Its report could name that sensor, whose life a station would divide by the same zero.

**Cause.** A round that begins without power has no charge at rest, and the scan in it is a one-off. With no other round on record, nothing is left.

**Fix and cost.** Reports leave such a sensor out until it has a lasting charge, which is one round later.

**Test.** `test_a_sensor_that_has_only_just_got_power_has_no_life_to_project`.
