# A dead thermometer switched drift off

**Found by** a model using the product as an engineer.

**How it showed.** Four hangers without temperatures fell by seven times `drift`, and nobody was paged. A gauge that gained a thermometer was blind for four weeks too.

**Cause.** A line with a slope gave nothing for a day without a temperature, and such days were skipped.

**Fix and cost.** The gauge goes by its channel's thermometers, or by what the channel's values imply. That costs a second fit. Letting any past temperature explain a day failed, with 1,158 false alarms. [The design's entry](../drift-goes-on.md) has the options and the figures.

**Tests.** `test_a_gauge_whose_thermometer_dies_goes_by_its_channels`, `test_with_no_thermometer_left_a_gauge_goes_by_what_its_channel_feels`, `test_a_gauge_that_gains_a_thermometer_is_judged_meanwhile`.
