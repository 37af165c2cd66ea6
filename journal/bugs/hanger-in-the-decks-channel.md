# A hanger that a revision leaves among the deck's gauges clears when it goes slack

**Found by** seeds 758, 766, 885 and 982 of `RevisedSite`, out of 1,000.

**How it shows.** A revision leaves a few sound hangers in a channel whose only crowd is the deck's, so they alarm. One goes slack, reads like the deck, and its alarm clears.

**Cause.** A channel's only crowd is home, and overrules an earlier value. A deck gauge that is moved to its right channel, and then mended, gives the same readings.

**Test.** `test_a_hanger_that_is_put_in_the_decks_channel_keeps_its_alarm_when_it_goes_slack`, in `tests/alarms/test_many_revisions.py`, is expected to fail.

**Attempts that failed.** [Counting the revisions just before a listing](left-behind-gauge-took-a-new-home.md) mended three such seeds of seven, but not these.
Left to try: an unknown home for any sensor that is listed just after a change of its channel's members. Each such alarm would then need a reset.

**Closed** by [the latch](../latched-alarms.md). No rule guesses a sensor's home any more: an unlisted alarm stays active, shows its values, and awaits a reset.
