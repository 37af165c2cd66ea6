# Rotated temperatures were judged as readings

**Found by** a model testing the feed.

**How it showed.** `temperatures.csv` was rotated to a name that began with a date while the feed was away. Its unread lines were taken for strain, and three rounds lost their true readings.

**Cause.** A fed folder's file counted as temperatures only if its name began with that word.

**Fix.** [A date before the name](a-date-before-the-name.md) counts as a rotation's.

**Test.** `test_temperatures_whose_copy_has_its_date_first_are_no_readings`.
