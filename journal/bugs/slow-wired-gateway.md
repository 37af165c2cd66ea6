# One slow wired gateway got the round refused for all

## Found by

A model testing the clients.

## How it showed

With 2 s rounds, a hanging or steadily slow gateway made whole rounds `refused`. The first round of a new leader or
revision also lacked pinned values.

## Cause

`Port` opened each round without counts, so nothing was known before an Ask. The conductor asked nobody while it waited
for one that had been slow, and its clock moved only with reports, once a second.

## Fix and cost

`Port` opens with the last plan, which also carries the watch list. Wired gateways are asked at 60% of the round at the
latest, and the station's clock runs on between their reports.

## Test

`tests/station/test_wired_gateways.py`, and `test_a_gateway_opens_each_round_with_the_last_plan`.

## Attempts that failed

None.
