# A retired sensor's backlog was not judged

**Found by** a model testing the feed.

**How it showed.** A slack hanger was retired between two of its logger's batches. None of its 11 earlier slack readings was flagged, and nothing warned.

**Cause.** Lines were read by the latest roster, whatever their time. For the same reason a backlog lost its column of temperatures once no sensor needed any.

**Fix.** [A line is read by the roster of its own time](../feed-revisions.md), with the sensors that have been added since.
The trials then showed that a head must stay one when all its sensors are retired, or the logger's next file has none.

**Cost.** Such a backlog is parsed twice.

**Tests.** `test_a_retired_logger_s_backlog_is_read_under_its_last_file_s_head`, `test_a_retired_sensor_s_earlier_readings_are_judged_though_they_come_after_that`, `test_a_retired_sensor_s_backlog_is_read_in_any_form`, `test_a_backlog_keeps_its_temperatures_though_the_site_needs_none_by_now`.
