# A held column lost its thermometer

**Found by** a model testing the feed.

**How it showed.** A new gauge's held column was read again once a revision added it, but without the line's temperature, so it gave no reading.

**Cause.** Only `temperature_column` was read again with a held column.

**Fix.** Every temperature of the line that is for the held column's sensors is read again.

**Test.** `test_a_held_column_gets_its_line_s_thermometer_when_it_is_read_again`.
