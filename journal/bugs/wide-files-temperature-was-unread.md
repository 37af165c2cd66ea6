# A wide file's `temperature` column was passed over

**Found by** a model that fed the forms of public loggers.

**How it showed.** No reading was judged, and the advice could not be followed.

**Cause.** Only a long file's was read.

**Fix.** It counts for all of the file's sensors, unless the feed has a source of temperatures.

**Cost.** None is known.

**Test.** `test_a_temperature_beside_the_readings_needs_no_option`, `test_a_wide_file_s_temperature_yields_to_a_source_of_temperatures`.

**Attempts that failed.** None.
