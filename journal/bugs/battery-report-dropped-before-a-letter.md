# A battery's report was dropped while its sensor awaited a letter

**Found by** a model reading the gateway's code.

**How it showed.** A sensor whose reading was outdated by a revision reported its charge, and the round did not have it. A
low battery is reported only twice, so its alarm could come days late.

**Cause.** The gateway left out everything from an outdated sensor, as that may be a retired one.

**Fix and cost.** Only the reports of sensors that are not in the roster are left out. It costs nothing.

**Test.** `test_a_sensor_that_awaits_its_letter_still_reports_its_battery` in `tests/mesh/test_revised_battery.py`.

**Attempts that failed.** None.
