# A revoked token still reads at a station that is cut off (open)

**Found by** a model reading the manual.

**How it showed.** The token gets 401 elsewhere, and 200 there, until the station hears of the revocation. It can save nothing.

**Cause.** No message reaches that station.

**No fix is possible** while two other promises hold: a revocation is saved while one station of three is away, and engineers see the alarms of the last station that is alive.
Take a user's token that is valid at station c, and two histories:

1. Stations a and b lose power. The user is the engineer on call, and asks c for the alarms.
2. The links from c to a and b are cut. Those two save the token's revocation. The user asks c for the alarms.

In both, c has the same log and hears nothing more from a or b. Its gateways cannot tell it either, as they may be on its side of the cut. So it must give both requests
the same answer. The first must get the alarms, so the second does too.

| way out | what it gives up |
|---|---|
| A lone station refuses users' tokens, at once or after a lease | Engineers lose the dashboard and the pending alarms in the outage in which they need them. In a cluster of two, that is whenever one station is away. They would all have to be given the cluster's token, which no revocation ends |
| A lone station shows users only the alarms | The revoked token still reads those, and engineers cannot look into an alarm |
| A revocation waits for every station | No token could be revoked while a station is down, so it could go on acting too |

The token can save nothing there, and it ends once that station hears another, [even if its disk has failed](revoked-token-read-at-a-failed-disk.md). An operator who cannot wait for that stops the station.

**Test.** `test_a_revoked_token_reads_nothing_at_a_station_that_is_cut_off` is expected to fail.
