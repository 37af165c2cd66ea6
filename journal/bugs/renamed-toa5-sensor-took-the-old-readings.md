# A sensor named `STATION.FIELD` took its forerunner's readings

**Found by** a model testing the feed.

**How it showed.** The backlog of `H8` was saved as that of `Pier.H8`, under the new zero.

**Cause.** Of the names that fit a field, the fullest won, whichever revision had it.

**Fix.** That of the line's own time wins.

**Cost.** None.

**Test.** `test_a_field_s_backlog_stays_with_its_sensor_once_another_has_its_full_name`.
