# A station that was just upgraded had no lease for its users' tokens

**Found by** a model testing the lease amid a rolling upgrade.

**How it showed.** The third station died as the first was restarted on the new release. That one then refused every user, even the alarms, until saving resumed.

**Cause.** [The lease](revoked-token-reads-at-a-cut-off-station.md) brought it in. A folder of 0.5.0 does not say when its tokens were last checked, and a station of 0.5.0 does not tell which have ended.

**Fix and cost.** It is open. A fresh lease for a folder without one would also go to a restored backup, which may lack any number of revocations. The lease stays, as a revoked token that reads for ever is worse, and the other station still answers.

**Test.** `test_a_station_that_is_upgraded_as_the_third_dies_still_shows_users_the_alarms`.
