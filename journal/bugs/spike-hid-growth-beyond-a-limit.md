# A spike hid later growth beyond a limit

**Found by** a model testing the alarms.

**How it showed.** A sensor lay at 1,100 beyond a limit of 1,000, and one reading of 50,000 raised its alarm. It later lay at 9,000, and nobody was paged.

**Cause.** Growth was counted only from the reading that had paged.

**Fix.** `overshoots.py` also keeps where the sensor has come to lie, by the same count as for outliers. Growth from there takes `on_rounds` even beyond `high_high`, so like spikes page once.

**Cost.** A gauge that swings can page once more. A checkpoint holds five more numbers for each alarmed sensor whose value came.
An alarm that is taken over without them gets them at its next rise.

**Tests.** `test_a_spike_beyond_a_limit_hides_no_later_growth`, and the three after it.
