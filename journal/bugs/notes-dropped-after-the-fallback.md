# Notes that came after a sensor's fallback were dropped

**Found by.** A test of snapshots, which failed on six of eight seeds after an unrelated change to the census.

**How it showed.** Up to a sixth of a snapshot's replies never came. Above an eighth the gateway summons everyone again, which took eleven more rounds.

**Cause.** In a small mesh, a late sweep of the fallback can meet a sensor's cell of the downlink. The radio acknowledged the load there, and nothing read it. Receipts and census reports were lost alike.

**Fix.** A sensor keeps the notes of such loads for its next round. Their readings are still lost for that round.

**Test.** `test_a_note_that_a_sensor_takes_after_its_fallback_goes_on_in_the_next_round`.

**Attempts that failed.** Putting off the second summons while replies still came. Four of eight seeds failed all the same.
