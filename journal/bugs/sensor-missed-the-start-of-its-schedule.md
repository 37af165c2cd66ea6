# A sensor that had lost its parent missed the start of its schedule

**Found by** the fault simulation, on seed 3101 with lasting faults. A model traced it.

**How it showed.** Sensor 116, and a few below it, kept dropping out for 18 rounds after a change of shift.

**Cause.** It held its new route, but never learnt when that started. Its parent's link was dead, and it heard no notice from the two neighbours that it listens to.
It complained of its seat throughout the announcement. The gateway sent the route again only after the start, and that parcel took 18 rounds.

**Fix.** A complaint that comes while a start is announced has the route sent again at once, with that start.

**Cost.** One more route for each sensor that complains in those rounds.

**Tests.** `test_a_sensor_that_hears_neither_its_parent_nor_a_notice_changes_shift_in_time`, and seed 3101 of `test_every_sensor_is_steadily_back_after_revisions_or_lasting_faults`.

**What failed.** In the same run, parcels for sensor 116 went to its dead parent link for eight rounds, as the gateway's costs of ways follow complaints only when it next plans.
Following them in every round ended that. But on a wrong survey it slowed the letters, and 4 of the 6 passing seeds of `test_a_revision_on_a_wrong_survey_costs_no_sensor_that_it_does_not_touch` failed. It was not kept, so that delay remains.
