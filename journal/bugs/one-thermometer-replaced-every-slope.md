# One broken thermometer replaced a whole channel's slopes

**Found by.** A model testing the commands as a user.

**How it showed.** On a calm day one thermometer drifted by 7 K. `calibrate` gave its slope of -2 to the 39 sound gauges, which had the
right one of about 6.

**Cause.** A gauge whose temperatures spanned too little got the median slope of those that spanned enough, however few those were, and
whatever slope it had.

**Fix.** Such a gauge keeps its slope. If it has none, it borrows the median only when most of the channel gave one. Where only a few did,
they are named, so that their thermometers are checked.

**Cost.** A gauge without a slope stays without one if under half of its channel spanned 2 K.

**Test.** `test_one_drifting_thermometer_on_a_calm_day_changes_no_other_slope`.

**Attempts that failed.** None.
