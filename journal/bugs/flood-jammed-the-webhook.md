# One flood jammed the webhook for good

**Found by** a model testing under load.

**How it showed.** 6,000 alarms in one round made a delivery of 5.2 MB, which a line of 2 Mbit/s cannot carry in 10 s. Nothing was ever delivered again.

**Cause.** A delivery held all events of a round, and its time limit included the upload.

**Fix.** No request carries more than 64 KiB, unless one change alone does. The parts of a round are numbered in the gap below the round's own number, alike at
every station, so a log of 0.4.0 keeps its numbers. A longer limit would only have moved the jam. Alertmanager's list of alerts cannot be had in parts, so
its time limit grows with what has arrived.

**Cost.** That flood is about 80 requests, which took 24 s on that line. While 0.4.0 and this release run together, a part may come again within the whole.

**Test.** `test_a_flood_arrives_whole_in_requests_that_a_slow_line_can_carry`, and
`test_the_parts_of_a_flood_keep_their_numbers_and_order_across_a_change_of_leader`.
