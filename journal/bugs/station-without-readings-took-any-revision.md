# Stations without the readings saved a revision that blinded every sensor

**Found by** a model testing the operator's tools.

**How it showed.** `per_kelvin` was added while the host ran without temperatures. Stations whose folders lacked the readings saved that, and every sensor was
`no_reading` from then on. They also took another `interval_seconds` for a file that was being played.

**Cause.** Both checks looked only at the station's own folder.

**Fix.** A host now says whether it found temperatures, and the station goes by that too. Without the file, a station takes no `interval_seconds` but that of the
log's placing.

**Cost.** A host's report has one more field. A host of 0.4.0 does not send it, and a station that has heard no host since its start cannot check the temperatures.

**Tests.** `test_a_station_without_the_readings_takes_no_slopes_while_a_host_lacks_temperatures` and
`test_a_station_without_the_readings_takes_no_interval_but_that_of_the_played_file`.
