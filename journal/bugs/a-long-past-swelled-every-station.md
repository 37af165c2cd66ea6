# A late logger's past took gigabytes at every station

**Found by.** A model testing the limits, and another testing the feed.

**How it showed.** A logger of 1,000 gauges brought four days from before the log's first round. At round 256 every station went to 3.6 GB, unasked, and the pair broke eight times.
An export of six live rounds took a station to 2 GB, and kept another client waiting for 17 s.

**Cause.** All verdicts from before round 0, or from an outage, are served with one round. A page worked on a round at a time, and the filing on 256 rounds, with a Python object for each reading.

**Fix.** The unit of work is one time of one round, and steps are bounded by stored bytes. [The design](../stations-at-their-limits.md) has the options and the figures.

**Cost.** `values.sqlite` is filed anew after the upgrade. A start decodes each late verdict once, where it read only its time.

**Tests.** Those of `tests/web/test_long_rounds.py`.
