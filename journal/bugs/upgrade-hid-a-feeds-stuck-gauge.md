# An upgrade hid a feed's stuck gauge

**Found by** a model testing upgrades.

**How it showed.** A gauge stuck ten rounds before the upgrade, and raised no alarm in 500 more.

**Cause.** A spool of 0.4.0 does not say which gauges were lively.

**Fix.** The feed works that out from the spool's last 120 rounds.

**Cost.** None.

**Test.** `test_a_gauge_that_stuck_before_the_spool_kept_its_motion_is_reported`.
