# A sensor can still stay out after a storm of faults

**Found by** the fault simulation, on 2 of 195 fresh seeds with revisions or lasting faults.

**How it showed.** In seed 3022, after three revisions, sensor 95 is unreached 150 rounds after the last fault. In seed 3101, sensor 116 and
a few others keep dropping out for 60 rounds after new zeros.

**Cause.** Not traced, and no fix has been tried.

**Test.** `test_every_sensor_is_steadily_back_after_revisions_or_lasting_faults`, which is expected to fail.
