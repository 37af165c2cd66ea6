# After a logger's clock was set back, lasting damage raised no alarm

**Found by** a model testing the paging on running clusters.

**How it showed.** Thirty late verdicts in a row listed a hanger, as an outlier and beyond a limit, and nothing rose.

**Cause.** A track is dropped once no gap around it could complete a spell. The first records had left none, so each second record counted from nothing.
A second record with one more dead gauge was not even taken for other readings.

**Fix.** The chronology remembers which instants have had a rival, and a track near one is kept. A verdict that hears the same sensors and adds no reading is a rival.

**Cost.** Such a verdict repeats the other loggers' first readings, and does not say whose are new. So their damage in those rounds pages again, even if it was reset.
Before, only a passing of `low_low` or `high_high` did.

**Test.** `test_damage_alarms_after_its_loggers_clock_was_set_back`.

**What stays open.** A verdict would have to name the sensors whose readings are second ones, which changes its stored form. That was not tried.
`test_one_loggers_second_records_do_not_raise_anothers_damage_that_was_reset` is expected to fail. So is
`test_damage_in_second_records_alarms_though_their_verdicts_lack_other_loggers`: a verdict that hears fewer sensors than its round looks like a cut-off station's.
