# A repair on a mesh paged

**Found by** a model comparing the tests of 0.5.0 with those of 0.4.1.

**How it showed.** A slack hanger was acknowledged and then mended. Ten rounds later its alarm paged again. On the built-in bridge, 12 of 24 repairs did so.

**Cause.** The end of a serious spell pages unless the value is back where it was, and a mesh's rounds save no sound sensor's value.
The station had fetched the sensor's own history when the alarm rose, and showed it in the reset dialog. The rules never read it.

**Fix.** The rules take the median of the last nine fetched readings before the listings. No verdict says that the sensor was sound then, as it may have lain apart unheard.
So that value counts only if the sensor has also left its last listing by d. If others have come to it, it still pages.

**What the fix broke.** It took d from the revision of the sensor's calibration, which is usually that of its installation. A model testing it lowered the threshold, and a hanger that fell on to 5.75 d from its old value paged nobody.
For a saved value too, d is now the lower of the thresholds at the last listing and today.

**Not built.** The archive's medians lie outside the log, so two stations could judge differently by them.

**Still open.** Without a history the repair pages once: behind a wired gateway or a feed without values, after a sensor's reboot, or once the budget of histories is spent.
So does a spell that ends because twins read again, or because the others get new zeros. Those give the verdicts of members that fail alike, and a missed page would be worse.

**Tests.** `test_the_end_of_a_serious_spell_pages_nobody_if_its_history_shows_it_back` and `test_a_sensor_is_back_by_today_s_threshold_and_not_by_its_calibration_s`.
