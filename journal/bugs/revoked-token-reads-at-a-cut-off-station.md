# A revoked token read without end at a station that was cut off

**Found by** a model reading the manual.

**How it showed.** The token got 401 elsewhere, and 200 there, for as long as the cut lasted. It could save nothing.

**Cause.** No message reaches that station. It cannot tell these two histories apart:

1. Stations a and b lose power. The user is the engineer on call, and asks c for the alarms.
2. The links from c to a and b are cut. Those two save the token's revocation. The user asks c for the alarms.

So both requests get the same answer. That was first taken for a proof that no fix is possible, but it only rules out an end at once.

**Fix.** A station takes users' tokens on a lease. It renews that whenever it follows a pair that saves, or all members but one have told it which tokens have ended.
The lease lasts an hour, and a day for the alarms, the site, the status and the metrics. A file keeps it over a restart.

| option | verdict |
|---|---|
| A revocation waits for every station | No token could be revoked while a station is down, so it could go on acting too |
| The lease runs whenever answers are stale | It would shut users out of one of two stations, and of a station with a full disk, though neither can miss a revocation |
| The alarms stay open for good | The revoked token would still read those without end |
| A restart ends the lease | After a power cut, the one station that comes back would show its users nothing |
| **An hour, and a day for the alarms** | Chosen. Neither time was tuned |

A look at the dashboard showed two gaps in the first try. It shows no alarm without the layout, and after the day it offered no way to enter the cluster's token. That 503 now asks for a token too.
A model testing it on real processes found a third: a station that woke from a suspension renewed the lease by its outdated status. A check is now dated by the question that it answers.

**Cost.** If two of three stations are away for over an hour, users get only the alarms, and after a day nothing. The same holds at a copy whose site is lost. The cluster's own token works
throughout, and pages go out as before. One of only two stations needs nobody, so a machine that was replaced in such a cluster must stay off.

**Tests.** `test_a_revoked_token_reads_nothing_at_a_station_that_has_been_cut_off_for_a_day`, and tests/web/test_tokens.py.
