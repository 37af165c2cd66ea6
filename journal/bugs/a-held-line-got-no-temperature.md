# An added gauge's held lines got no temperature

**Found by** a model testing the feed.

**How it showed.** A logger wrote a line for each gauge and one for their thermometer. A new gauge's lines were held until a revision added it. They then gave no reading.

**Cause.** The thermometer's lines had been read, for the gauges that it had then, and deleted.

**Fix.** Such a reading takes its round's temperature from the gauge that had had the thermometer longest before that revision, which may be the one that it replaces (`thermometers.py`). For a time before that gauge had it, that gauge's own lender serves. Keeping every thermometer's lines would have cost each site for a rare case.

**Cost.** It needs the round's records, which the spool keeps only up to its bound.

**What failed.** At first there was only one lender. If one revision misspelt a replacing gauge and the next corrected it, its held lines gave no reading.

**Tests.** `test_a_held_line_gets_its_temperature_from_a_thermometer_s_own_line` and `test_held_lines_get_their_temperatures_though_their_gauge_is_first_added_under_a_wrong_name`.
