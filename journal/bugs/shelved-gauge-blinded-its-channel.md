# Shelving one railed gauge silenced its channel's limits

**Found by** a model testing the paging.

**How it showed.** A sensor that an earlier overload had put into the alarm read 5,000, and caused no event.

**Cause.** A sensor that relapsed stayed with its alarm, even a shelved one.

**Fix.** Each sensor has its own spells, and one that is due never joins a shelved alarm.

**Cost.** A shelved gauge that comes and goes gets a new alarm each time.

**Test.** `test_shelving_a_railed_gauge_hides_no_sensor_that_an_earlier_overload_put_into_its_alarm`.
