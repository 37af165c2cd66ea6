# A new roster made the feed forget a TOA5 logger's habits

**Found by** seed 600059 of the feed's trials.

**How it showed.** A sensor was retired in autumn's repeated hour, and its logger's next record went into the first hour.

**Cause.** A logger was known by its header after the fields had been matched with the roster.

**Fix.** A TOA5 logger is known by its station, its serial number and its own fields.
Seed 710585 showed a like fault: the checksums of a long file's first hour went by the sensors' rows in the roster. They now go by their numbers.

**Cost.** None.

**Tests.** `test_a_repeat_keeps_its_hour_of_autumn_though_the_roster_s_rows_have_moved`, `test_a_toa5_logger_keeps_its_hour_of_autumn_through_a_change_of_the_roster`.
