# Two standing plans had one name

**Found by** seed 970065 of the fault simulation, once other changes had drawn its luck anew.

**How it showed.** An aggregator merged a child's summary that answered another query. Such a summary mostly fails to decode, but one that decodes could give a wrong verdict.

**Cause.** A plan was named by its gateway and its round. A restarted host played rounds 37 to 41 again, and made another plan in round 39. One aggregator still had the first in its flash.
Schedules and grafts were named in the same way, and there the gateway would take a label to mean other sensors than the report counts.

**Two fixes that fell short.** The first kept the last name's round in the gateway's flash, which an old checkpoint undoes. The second took no plan out of a checkpoint, and relied on a neighbour to hold back the gateway's boot.
A partition hides that neighbour, and a sensor two hosts away holds back nobody. Neither covered schedules. A test then made both a plan and a schedule twice under one name, each with other contents.

**Fix.** [Each life of a host has names of its own](../names-of-lives.md). Checkpoints keep their plans again.

**Tests.** `tests/soak/test_names.py` plays the partition. The fault simulation fails any run that gives a name twice, and `lives_share_names` plants the bug again.
