# Nothing was sent to a sensor that only another gateway heard

**Found by** the fault simulation (seed 810620), and by a model that shielded a border sensor from its own mesh.

**How it showed.** Such a guest was covered only in scattered rounds. A new zero lost it for good, and its alarm got no history.

**Cause.** A gateway's graph held only its own sensors and its wards'. A guest had one way, through whoever had last hailed it, and two guests
jammed each other there. No letter, order or route could be addressed to it. The stations told only its own gateway what to fetch.

**Fix.** A gateway takes in a guest that stays and suffers, as a *lodger*, with all that are out beside it. The stations ask for a history wherever
the sensor is covered. Its own gateway keeps offering it a route, but no fallback until it hears the sensor, as the link may work only one way.

**Cost.** Taking sensors in, and letting them go, each cost the host a schedule. In a chain, the sensors were all covered 30 to 80 rounds after their links died.

**Tests.** `tests/mesh/firmware/test_foreign_sensors.py`, and seed 810620. The fault simulation now ends each seed with a letter to every sensor.

**What failed.** At first any guest was taken in after 16 rounds. In a slow hand-back, two gateways then took the same sensors from each other for 50 rounds.
