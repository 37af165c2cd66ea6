# A long report gave up while its gateway still awaited it

**Found by** `test_forty_channels_lose_no_reading_through_a_change_of_tree`. A model traced it.

**How it showed.** With 40 channels in a deep mesh, some rounds lacked half of the sensors, without a fault.

**Cause.** Both halves' reports came late, and reached the gateway together. One tried four times while the gateway was taking the other's 34 frames and its notes.
A late report was offered for only twelve beats, and the fallback was over by then.

**Fix.** A parent that has been promised more listens until the downlink, so the report is now offered until then. Three seeds of 32 rounds lose nothing, where they lost 3,890 readings.

**Cost.** More tries, if the link dies after that promise.

**Test.** The one above.
