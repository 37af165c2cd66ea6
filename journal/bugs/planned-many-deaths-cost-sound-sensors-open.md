# On the planned mesh, many deaths cost sound sensors their readings (open)

**Traced by** a model, in one run of the test's site.

**How it shows.** In a strip of 1,000, 150 sensors die in rounds 10 to 28. Up to 217 live ones are then missing in single rounds, until round 59 at least.

**Likely cause.** The schedule that starts in round 32 was made in round 8, so it seats all the dead. Its start also resets the count of strained rounds, so no other
is made for 30 more. Meanwhile about 250 values a round go by name. The missing sensors are nearly all attached, and each has a live way: their values, or a whole
report, are still in the mesh when the round ends.

**Not tried.** Counting strained rounds from when a schedule was made, or making one afresh when many of its sensors have died before its start.

**Test.** `test_sensors_behind_many_scattered_dead_ones_find_another_way`, which is expected to fail.
