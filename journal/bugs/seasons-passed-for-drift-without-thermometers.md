# Sound gauges drifted once their channel's thermometers were dead

**Found by** a model measuring the rule for drift, and the second and third causes by the test of the first.

**How it showed.** A year after the last thermometer had died, 430 of 505 sound gauges paged. Some paged within days.

**Causes.** A past without temperatures gave a flat line. A gauge that had borrowed its channel's temperature got a flat line as soon as that was gone. And the temperature that the values imply was
used with each gauge's own line, though its thermometer may have been some kelvins warmer than the others.

**Fix.** A gauge whose past gives only a flat line goes by the last year in which its channel had temperatures. The archive notes which sensors have any in each 64 days, so a channel that never had one costs no search.
The implied temperature is on the channel's scale, and is used with the line on that scale.

**What was not built.** A line against the main pattern of the channel's values would serve sites without thermometers too. But the creep of a group becomes that pattern, and would then be missed.

**Cost.** Such a line no longer follows a gauge's slow ageing. A gauge that is fitted or reset after the thermometers' death still has a flat line, as on a site that never had one.

**Tests.** `test_no_sound_gauge_drifts_a_year_after_the_last_thermometer_has_died`, `test_only_damage_drifts_in_the_years_without_thermometers_and_once_they_are_mended` and
`test_with_no_thermometer_left_no_gauge_drifts_because_its_own_was_warmer_than_the_others`.
