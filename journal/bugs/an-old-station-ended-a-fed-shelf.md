# Amid the upgrade, an old station ended a fed shelf

**Found by** a model testing the upgrade from 0.5.0.

**How it showed.** A fed alarm was shelved for eight hours at an upgraded station. Seconds after that station's next checkpoint, a station of 0.5.0 saved `unshelved`, and the alarm paged.

**Cause.** A shelf that goes by the fed side's time was stored with -1 as its last round. To 0.5.0, every round comes after that.

**Fix.** It is stored with a round that never comes. No release had stored the -1.

**Cost.** Until its upgrade, an old station serves that number as `until_round`.

**Test.** `test_no_round_of_the_mesh_ends_a_fed_shelf_by_the_rule_of_0_5_0`.
