# A download of one record loses temperatures that are stamped apart (open)

**Found by.** A model testing downloads.

**How it showed.** Records came every 600 s, and temperatures 20 s later. A download of one was refused, or lacked a reading if only some thermometers were late.

**Cause.** Temperatures are matched to rounds of 30 s, before the file is given the interval of the last.

**Fix.** None yet. Setting `interval_seconds` gives the rounds their length.

**Cost.** None.

**Test.** `test_a_download_of_one_record_has_a_temperature_that_is_stamped_a_little_later` is expected to fail.

**Attempts that failed.** None was built.
