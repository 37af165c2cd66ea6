# A reading was acknowledged after the fallback, and dropped

**Found by** a model testing the mesh.

**How it showed.** A sender was told that its reading had been taken, and the round lacked it.

**Cause.** A calm sensor listens in two sweeps of the fallback, but its neighbours may try it in all eight. If such a try falls in a cell that it keeps for a detour or the downlink, its radio acknowledges the load. By then it had left the fallback.

**Fix and cost.** It stays in the fallback for those of its other cells that a sweep can meet. It listens in them anyway, so that costs nothing.

**What is left.** A node of the trunk that has had its last call, or a sensor that has already carried loads in that round, can still take one in such a cell and keep only its notes. The reading is then listed as `unreached`.

**Test.** `test_a_reading_that_a_sensor_takes_after_its_fallback_goes_on`.
