# An alarm's latest value bore its old unit

**Found by** a model reading the dashboard's code.

**How it showed.** A hidden sensor that had moved to a channel in kN showed its latest value as microstrain.

**Cause.** An alarm had only the settings of the reading that first raised it.

**Fix and cost.** Alarms and events have `value_settings`, and their exported tables `latest_unit`.

**Test.** `test_a_hidden_alarms_latest_value_has_the_unit_in_which_it_was_read` in `tests/web/test_dashboard_events.py`.

**Attempts that failed.** None.
