# A report cannot tell everything from what 0.2.0 saved

**Found by** a model testing the report.

**How it shows.**

1. Exactly even outages pass for slow records, and a slower download among other steps passes for outages.
2. In the folder of a `run`, a channel with too few sensors is called blind if every round lacks some sensor.

**Why no fix is possible.**

1. Version 0.2.0 saved a round's time, but not whether a clock or the readings gave it. Four complete rounds that lie 150 s apart are
   the same whether the records came every 150 s, or the gateway died after each round. One is 100% available, and the other 25%.
   A file that still dates those rounds settles it: an upgraded station [saves its interval](report-guessed-intervals.md).
2. Such a folder names a sensor's channel only where the sensor is listed or watched. Take a channel with k readings, and one sensor
   that is never heard. If that belongs to the channel, it was blind. If not, it is small. The rounds are the same.
   The report takes it for a gap, which overstates nothing.

**What was mended.** A round that misses nobody settles the second, and it may now lie outside the period:
`test_in_an_earlier_versions_run_a_round_outside_the_period_shows_that_a_channel_is_small`.

**Tests.** The three `known_issue` cases of `tests/web/test_report_truth.py`.

**Closed.** The report no longer infers either. It calls that time unknown, counts it as a gap, and says why: see [false comfort](../false-comfort.md).
