# Two standing plans had one name

**Found by** seed 970065 of the fault simulation, once other changes had drawn its luck anew.

**How it showed.** An aggregator merged a child's summary that answered another query. Such a summary mostly fails to decode, but one that decodes could give a wrong verdict.

**Cause.** A plan was named by its gateway and its round. A restarted host played rounds 37 to 41 again, and made another plan in round 39. One aggregator still had the first in its flash.

**Fix.** The gateway keeps the round of its last plan's name in flash, and gives each new plan a later one. A checksum in the name would need no flash, but two bytes in every report.

**What is left.** A deputy's flash can be older than that of an adopted aggregator on another host. A name could then still come twice, if both hosts play the same rounds again.

**Test.** `test_a_gateway_that_plays_rounds_again_gives_no_plan_the_name_of_an_earlier_one`.
