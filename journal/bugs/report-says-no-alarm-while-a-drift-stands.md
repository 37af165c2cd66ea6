# A report said that there was no alarm while a drift alarm stood

**Found by** a model using the product as an engineer.

**How it showed.** A backlog's drift alarm was dated day 42 and saved on day 100. Reports of the days between listed nothing. A fed backlog's alarm beside a mesh did the same.

**Cause.** The report chose events by their rounds, which for these say only when they were saved. A sentence about alarms raised later covered only the period of the alarm's own date.

**Fix and cost.** Such events count by their own time, and that sentence is left to late verdicts. A report of a past period now also reads the later events, if the site has drift or two sides.
The trial of many tellings later showed that a report beside a mesh without any round still dropped drift alarms. It keeps them now.

**Tests.** `test_the_report_has_a_fed_sensors_drift_though_the_mesh_has_made_no_round`, `test_a_report_between_a_drift_alarms_date_and_its_check_has_it_as_active`, `test_a_report_has_the_alarm_of_a_backlog_from_its_own_date_on`.
