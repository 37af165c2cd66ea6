# A restarted gateway was given round numbers that were taken

**Found by.** A model testing the stations.

**How it showed.** After a partition, the cut-off station and its gateway restarted. If the station was first, new
readings were dropped for as long as the partition had lasted, while all said `saving`. If the gateway was first,
older readings were saved after newer ones.

**Cause.** The desk learnt where the log stood only with a new term. A decision for a saved round was dropped without
a word, and any draft was taken for its number, whatever its time.

**Fix.** The desk follows the log at every step. Gateways that forgot the clock wait up to 30 s for an absent station.
If numbers were given twice all the same, the older readings are kept apart as late, and reported. The cost is that
wait, and only while a station is away.

**Test.** `test_readings_stay_in_order_if_a_restarted_gateway_was_given_numbers_that_were_taken` in
`tests/log/test_pending_rounds.py`, and two tests of restarted peers in `tests/station/test_port_server.py`.
