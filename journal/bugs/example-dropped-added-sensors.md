# The example gateway lost a reading of each added sensor at every start

**Found by** a model testing the clients.

**How it showed.** After a revision had added sensors, a restarted gateway listed them as `unreached` in its first round.

**Cause.** Lines were checked against the roster as they came. Until the first round, that is the roster of the gateway's own folder.

**Fix and cost.** Names are checked in the round that uses them. An unknown name is reported once a round, and not for each line.

**Test.** `test_a_restarted_gateway_loses_no_reading_of_a_sensor_that_its_folder_lacks`. No attempt failed.
