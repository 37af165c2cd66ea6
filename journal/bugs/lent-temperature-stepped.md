# Sound gauges drifted when their logger's thermometers died

**Found by** a model testing the figures.

**How it showed.** The thermometers of ten gauges in the sun died. The channel's other six were 4 K cooler, and a week later the ten paged.

**Cause.** The channel's temperature was the median of whichever thermometers lived on a day, so it stepped as they died.

**Fix and cost.** Each thermometer counts less its offset in the week's past, measured against those that lived on most of those days. Offsets against the median of all would keep the step. Taking only the living thermometers would need a line for each set of them. A thermometer lends nothing until it has a day in that past, which takes two to three weeks. An offset that changes with the seasons is only corrected by its median.

**Test.** `test_no_gauge_drifts_because_its_channels_warmer_thermometers_die`.

The rule that `harness/creeping.py` writes out day by day now has the offsets too. They move one doubling in its months by a day.
