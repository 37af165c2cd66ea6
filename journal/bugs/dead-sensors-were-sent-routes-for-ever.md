# Dead sensors were sent routes for ever

**Found by.** A model listing the parcels that pass the gateway's neighbours.

**How it showed.** With 28 sensors dead, 1,700 bytes of routes left the gateway in every 64 rounds. That grew with each death.

**Cause.** A missing sensor may only lack a way up, so it was sent what it was owed in every 64 rounds, however long it had been away.

**Fix.** For a sensor that is missing alone, that period doubles with its absence, up to 1,024 rounds. Regions, other gateways' guests and sensors that answer knocks keep their turns.

**Cost.** A lone sensor that has been away for over 256 rounds, and can come back only by a new route, waits up to half as long again, and at most 1,024 rounds.

**Test.** `test_a_sensor_that_is_long_missing_alone_is_seldom_sent_its_route`.

**Attempts that failed.** None.
