# The report said "monitored all the time" while half of the bridge was blind

**Found by.** A model testing the alarms.

**How it showed.** One of two gateways was off for 80 of 120 rounds. The report gave an availability of 100% and no gap.

**Cause.** Any `partial` round counted as available, however much it lacked.

**Fix.** Every source now gives its roster, and a run keeps it in `layouts.jsonl`. A lasting loss of over 5% of a
channel is a gap, with its place and time. The opening says "all the time" only if no reading was missed. Counting every
thin round, as the dashboard's banner does, was rejected: poor links would make 0% of a site whose sensors are all heard
within a minute. Availability is now lower for periods with such a loss.
Half of 100 sensors in a row are a gap too, as one span of a long bridge is under 5% of any channel.

**Test.** `tests/web/test_report_truth.py`.

**Later.** Rejecting that was wrong: half of a bridge that was blind in two rounds of three had no gap. [Every blind round now counts](../false-comfort.md).
