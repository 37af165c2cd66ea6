# The dashboard could not reach stations with some names

**Found by** a model testing the clients.

**How it showed.** With IPv6 addresses or an underscore in a name, the page never left a dead station. With a name beyond Latin-1, every request at every station got 500.

**Cause.** The names went into the content security policy as they were. Its grammar has neither of the first two, and a header cannot hold the third.

**Fix.** Names are written as a browser writes them. One that the policy cannot hold becomes `*`, with its scheme and port.

**Cost.** The policy is wider for such clusters.

**Test.** `test_a_page_may_reach_a_station_whatever_its_name`.

**Attempts that failed.** None.
