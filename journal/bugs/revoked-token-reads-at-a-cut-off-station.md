# A revoked token still reads at a station that is cut off (open)

**Found by** a model reading the manual.

**How it showed.** The token gets 401 elsewhere, and 200 there, until the station hears of the revocation. It can save nothing.

**Cause.** No message reaches that station.

**Fix.** None. The station cannot tell being cut off from being the last one alive. It could refuse every user's token when it is alone, but operators would then lose the dashboard and its pending alarms in the very outage in which they need them. Its answers are marked as stale.

**Cost.** None.

**Test.** `test_a_revoked_token_reads_nothing_at_a_station_that_is_cut_off` is expected to fail.

**Attempts that failed.** None was built, for the reason above.
