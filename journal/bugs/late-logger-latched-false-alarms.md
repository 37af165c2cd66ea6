# A late logger latched false alarms

**Found by** a model following up suspected faults.

**How it showed.** Sound gauges whose like were on a late logger raised outlier alarms, and the late ones an `unreached` alarm.

**Cause.** Late verdicts only added rises, and took no count back.

**Fix.** A fuller verdict overrules an uncertain listing and an absence. An alarm that needed it says `disproved`. Behind a feed, an
unmoved sensor's uncertain listing waits for that.

**Cost.** Such an alarm comes up to `unreached_rounds` later. Making meshes wait too broke the promise of `on_rounds`, and was undone.

**Test.** `test_an_alarm_whose_listings_a_fuller_verdict_overrules_says_so_and_can_be_reset`,
`test_an_uncertain_listing_of_a_sensor_that_has_not_moved_awaits_a_feeds_late_records`.
