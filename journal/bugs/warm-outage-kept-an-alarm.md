# After a warm outage, a mended gauge never cleared

**Found by** a model testing the alarms.

**How it showed.** It warmed by 3 d while the gateway was off, and a fifth of the sensors never returned.

**Cause.** The crowd could not tell the shift, as others were missing, and the neighbours could regain trust only through the crowd.

**Fix and cost.** A channel's only crowd tells the shift as long as most of the channel is heard.

**Test.** `test_a_warm_outage_from_which_some_never_return_keeps_no_mended_gauge_in_alarm` in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
