# One device dated 2012 made all the others unreached

**Found by.** A model testing public formats.

**How it showed.** A LoRaWAN gateway's clock had gone back. Seven sensors that were heard in every round got an `unreached` alarm.

**Cause.** The device's records became late verdicts of times without a round, in which every other sensor was missing.

**Fix.** A feed's late verdict from before the first round counts no sensor as unreached. A logger's long history no longer raises that alarm either.

**Cost.** A logger's outage within such a history raises no alarm.

**Test.** `test_records_that_are_dated_before_the_first_round_make_no_other_sensor_unreached`.

**Attempts that failed.** The same rule for a mesh hid real absences, as a mesh did ask its sensors then.
