# A wide file's column for a sensor that the site lacked was dropped

**Found by** a model testing the feed.

**How it showed.** After a restore, an added sensor's readings were lost while the status said that they wait. A held sensor's wide temperatures were lost too.

**Cause.** A column was held only while some sensor had none, and never in a TOA5 file or among temperatures.

**Fix.** A column is also held if a restore has lost its sensor, or its name differs from a sensor's only in its figures.

**Still open.** Any other name may be the battery's, and holding it would keep every line of most loggers for good. `test_a_column_of_an_unlike_name_is_judged_once_its_sensor_is_added` is expected to fail.

**Cost.** A logger's spare channels must be listed in `ignore`, as the status says.

**Tests.** `test_the_only_logger_s_column_for_a_sensor_that_the_site_lacks_is_held`, `test_a_held_sensor_s_wide_temperatures_are_held_too`.
