# A retirement hid a move from a host that had missed the revision

**Found by** a model testing the fix for such hosts.

**How it showed.** One revision retired a gauge and moved another into its channel. The host was still heard, and complete rounds flagged a value outside the range. A retirement alone made all of that host's sensors `unreached`.

**Cause.** The digest listed the ranges of the sensors in use, without their numbers.

**Fix and cost.** It goes by number. A retired sensor keeps the range that it last had. At first it counted as one of the first channel, so a host that had missed a retirement from a channel with another range was not heard.

The first form of that went back to revision 0 for a number that a gateway holds, and so crashed a host once a revision had added a sensor. The fault simulation found that.

**Tests.** `test_a_retirement_hides_no_move_into_a_channel_with_a_range`, `test_a_host_that_has_missed_only_a_retirement_is_still_heard`.
