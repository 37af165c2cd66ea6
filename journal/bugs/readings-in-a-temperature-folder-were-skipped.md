# Files named readings were skipped in a folder of temperatures

**Found by** a model testing the feed.

**How it showed.** A thermometer dropped `20270109_165028_readings.csv` into its own folder. No file was read, and compensated gauges had no reading.

**Cause.** Such names were left to a source of readings, even where there was none.

**Fix.** They are left alone only if `--feed` names that folder or a file in it. That costs nothing.

**Test.** `test_a_file_named_readings_gives_temperatures_in_a_folder_of_only_those`.
