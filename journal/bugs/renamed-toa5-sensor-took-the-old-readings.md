# A sensor named `STATION.FIELD` took its forerunner's readings

**Found by** a model testing the feed.

**How it showed.** The backlog of `H8` was saved as that of `Pier.H8`, under the new zero.

**Cause.** Of the names that fit a field, the fullest won, whichever revision had it.

**Fix.** That of the line's own time wins, if the spool has noted that this logger fed it.

**An attempt that failed.** Without that condition, an added logger's backlog went to the earlier sensors of another logger with the same fields. A model testing the fix found that.

**Cost.** The spool keeps each TOA5 logger's sensors. One that has not seen the logger before the renaming goes by the fuller name.

**Tests.** `test_a_field_s_backlog_stays_with_its_sensor_once_another_has_its_full_name`, `test_an_added_logger_s_backlog_goes_to_no_earlier_namesake_of_its_fields`.
