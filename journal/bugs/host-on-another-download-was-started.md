# Once the log had a revision, a host on another download was started before it was dropped

**Found by** a model testing [the fix for different downloads](hosts-on-different-downloads.md).

**How it showed.** A host was restarted on a download that began 40 records later. The stations dropped it, but it ran, and two of its sensors went over to its
neighbour's gateway. Every later round mixed two records, and listed false outliers.

**Cause.** A host's dates are checked only under the latest revision. A restarted one reports revision 0, and the reply that brought the revisions brought the clock too.

**Fix and cost.** A host that waits to start gets no clock from a station until it has reported with that station's revisions. That is one more exchange.
A station that lacks one of the host's revisions cannot check it. So it gives that host no clock either, unless it conducts, and can then borrow the revision.

**Test.** `test_a_host_that_lacks_a_revision_gets_no_clock_until_its_file_has_been_checked`, and the test after it.

**Attempts that failed.** The first fix let any such station start the host. A model testing the stations showed that with one whose disk was full.
