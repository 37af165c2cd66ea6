# A station that missed a revision paged the whole site as unreached

**Found by** a model reading the stations' code.

**How it showed.** A station was cut off from the other two, which then saved a revision. Ten rounds later it had an
`unsaved_raised` for every sensor, though all rounds were being judged and saved.

**Cause.** It could not read the gateways' answers, refused each round as unanswered, and counted that against the sensors.

**Fix and cost.** Such a refusal gives its true reason, and raises no unsaved alarm. The station still tells that it cannot save.
If it is the last one left, the alarm for the site comes only when those rounds are saved.

**Test.** `test_a_station_that_lacks_a_revision_does_not_tell_that_the_site_is_unreached` in `tests/alarms/test_webhook.py`.

**Attempts that failed.** None.
