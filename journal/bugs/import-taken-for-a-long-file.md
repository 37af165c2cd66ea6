# An import with the fields `Sensor` and `Value` was refused

**Found by** a model testing the readers, as a lead.

**Cause.** The import wrote the two names as headings, which are those of a long file.

**Fix and cost.** It heads a field `Sensor` with its unit too, as `Sensor, µm/m`. That costs nothing.

**Test.** `test_fields_named_sensor_and_value_do_not_make_the_import_a_long_file`.
