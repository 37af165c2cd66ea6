# A few fast gauges set the interval for a thousand

**Found by.** A model testing the input files.

**How it showed.** Five gauges with 3% of the readings turned 12 hours into 67 rounds, and raised a false alarm on
1,000 sensors.

**Cause.** The interval was measured on the 200 sensors that recorded most often.

**Fix.** The sample is spread evenly over the readings, and each member counts for those around it.

**Test.** `tests/readings/test_doubts.py`.
