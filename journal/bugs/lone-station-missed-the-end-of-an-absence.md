# A lone station that had missed the end of an absence did not page the next

**Found by** a model testing a running cluster, as a lead. It was then shown with a station in one process, a webhook and a real Alertmanager.

**How it showed.** A station went down while a gauge was `stuck`, and came back alone. The gauge had moved meanwhile, and stuck again. Nothing paged.
The same held for `unreached`, `no_reading` and `low_battery`.

**Cause.** A station that judges ahead of the log doubted only its latched alarms. It took the sensor for still being in the old shared one.

**Fix.** Sensors leave a shared alarm there if they could have done so in the missed rounds. One round is enough for a report, and an absence needs `off_rounds`.

**Cost.** Such a station pages once more for a sensor that is still gone, even under a shelf. That id is `merged` later.

**Test.** `test_a_lone_station_pages_a_second_episode_though_it_has_missed_the_end_of_the_first`.
