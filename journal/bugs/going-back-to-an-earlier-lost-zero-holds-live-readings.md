# Going back to an earlier lost zero holds live readings

This bug is open.

**Found by** a model testing the feed.

**How it showed.** A restore lost a sensor's zeros 200 and 400. The operator saved 400 again, found it wrong, and went back to 200. The live readings then waited, so an outlier raised no alarm. The sensor had an `unreached` alarm, and the status named it.

**Cause.** Since b272ffbc, the feed takes the first return of a replaced zero to be meant for the old readings that wait for it. An operator who frees those readings saves the very same revisions.

**Fix.** None, as the revisions cannot tell the two cases apart. Undoing b272ffbc would give false outliers and a latched alarm to an operator who only frees old readings. The status now says that a new zero ends the wait.

**Attempts that failed.** Ending the wait once a second revision keeps the zero passes the test. But an operator who frees old readings and then changes only a limit had live readings judged by the wrong zero.

**Test.** `test_a_gauge_can_go_back_to_the_earlier_of_two_lost_zeros`.
