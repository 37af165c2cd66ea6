# An old copy of the feed's folder could go unnoticed

**Found by** the model that fixed the feed, by reading, and by the feed's trials.

**How it showed.** Records were saved twice if the copy had missed only late verdicts, or was from before a clock was set back. A copy that was noticed still told again of records without a reading.

**Cause.** The feed looked only at the log's last round, and only if that was later than its own.

**Fix.** The spool keeps every clock that it has used or read of, so no time is compared. A station also names the log's last late verdict. The feed reads the log if it lacks either, and takes the eras and the records without a reading from there.

**Cost.** A field on the wire, which 0.4.0 passes over, and one query when a feed connects. Beside a station that does not lead, a copy that has missed only late verdicts goes on, as it must page.

**Tests.** `test_an_old_folder_that_has_missed_only_late_verdicts_judges_no_record_again`, `test_an_old_folder_from_before_the_clock_was_set_back_judges_no_record_again`, `test_each_reading_keeps_its_zero_amid_slow_restores_and_old_folders`.
