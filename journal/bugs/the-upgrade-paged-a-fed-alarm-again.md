# The upgrade paged a fed alarm again and again

**Found by** a model testing the upgrade from 0.5.0.

**How it showed.** A fed alarm had risen twice, and awaited its acknowledgement. The first upgraded station resolved its alert and fired another. A station of 0.5.0 undid that, and so on in every minute.

**Cause.** A further rise of a fed or late alarm had gained the label `again`, and labels are an alert's identity. Each release took the other's alert for an earlier rise.

**Fix.** If an alert without that label is firing, and its annotation `raised` has the time of the same rise, a station keeps that one. A station that is alone asks what is firing for this too.

**Cost.** A further rise during the upgrade can page twice, if a new station sends it first. An old one then replaces it, once.

**Test.** `test_a_further_rise_that_0_5_0_has_sent_stays_the_same_alert`.
