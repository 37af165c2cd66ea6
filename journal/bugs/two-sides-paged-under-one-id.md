# Both sides of a partition paged different sensors under one id

**Found by** a model testing a running cluster, as a lead. It was then shown with stations in one process and a real Alertmanager.

**How it showed.** A pair and a lone station each raised `no_reading-9`, for different sensors. The Alertmanager took both for one alert, and told of the first alone.
And a strike that a lone station had paged as `limit-0` got no alarm if its verdict was never saved and the log had that id for another sensor.

**Cause.** A shared alarm's id has only its kind and its round, but the id was taken to stand for its sensors: in the alert's labels, in the pages that a station keeps, and by the judge.

**Fix.** An unsaved alert that has no label `sensor` has the label `sensors`. A station keeps each page that has further sensors. Those that were beyond a limit,
and have had no alarm since, get one under the next free id.

**Left as it is.** Absent sensors that were paged under an id which the log has get no further alarm from that page. In a partition each side lacks the other's
sensors from the same round on, so that would be a false alarm after each one. A sensor that is really gone is missed by the saved rounds too.

**Cost.** An absence that went ahead to an Alertmanager is notified again when it is saved.

**Test.** `test_both_sides_of_a_partition_page_their_own_sensors_under_one_id` and `test_a_strike_that_was_paged_under_the_id_of_another_sensors_alarm_gets_its_own`.
