# A download of one record lost temperatures that are stamped apart

**Found by.** A model testing downloads.

**How it showed.** Records came every 600 s, and temperatures 20 s later. A download of one was refused, or lacked a reading if only some thermometers were late.

**Cause.** Temperatures were matched to rounds of 30 s, before the file was given the interval of the last.

**Fix.** As a file joins the log, its temperatures are given the last file's interval too.

**Cost.** The check before a restart does not know that interval, so it notes only the temperatures that are over half a day off.

**Test.** `test_a_download_of_one_record_has_a_temperature_that_is_stamped_a_little_later` and `test_a_lone_record_takes_temperatures_from_within_the_last_file_s_interval`.

**Attempts that failed.** None.
