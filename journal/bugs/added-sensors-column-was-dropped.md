# A wide file's column for a sensor that the site lacked was dropped

**Found by** a model testing the feed.

**How it showed.** After a restore, an added sensor's readings were lost while the status said that they wait. A held sensor's wide temperatures were lost too.

**Cause.** A column was held only while some sensor had none, and never in a TOA5 file or among temperatures.

**Fix.** A column is also held if a restore has lost its sensor, or if it has temperatures and its name differs from a sensor's only in its figures.

**Still open.** A new column of readings is not held. Holding those that are named like a sensor was tried, and undone: once a gauge was wired to a spare channel, all the zeros that it had logged raised a false alarm. `test_the_only_logger_s_new_column_is_judged_once_its_sensor_is_added` is expected to fail.

**Cost.** A logger's spare channels must be listed in `ignore`, as the status says.

**Tests.** `test_the_only_logger_s_column_for_a_sensor_that_the_site_lacks_is_held`, `test_a_held_sensor_s_wide_temperatures_are_held_too`.
