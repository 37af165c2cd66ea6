# A deputy's plan does not reach the far end of its ward (open)

**Found by** `test_a_distant_deputy_serves_all_of_its_ward_within_eight_rounds`.

**How it shows.** After the graft, 60 to 430 of a ward's 950 sensors stay missing for up to 15 rounds, although all their reports arrive.

**Cause.** Those reports answer the dead gateway's standing plan. The deputy puts its own in a call, but relays drop that call where its answer could no longer be in time.
The wait uses up the round, so no final call brings the plan either. And an aggregator that has long had no call awaits one only for as long as a short one would take.

**Tried.** Passing a call with a plan on until the round ends, and awaiting it for as long as a report takes, cured the test's site and the worst of six others.
