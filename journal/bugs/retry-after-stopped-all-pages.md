# One refusal with `Retry-After` stopped all pages

**Found by** a model testing alarms and paging.

**How it showed.** The receiver answered one `acknowledged` with 503 and `Retry-After: 1`, and took all else. A new alarm paged nobody in 120 s.

**Cause.** Each step began with the refused delivery, and a pause ended the step.

**Fix.** Notices, saved deliveries, new alarms and refused alarms each have a lane with its own waits. [The design](../one-pager.md) says what a pause still
holds up, what that costs, and which two attempts failed.

**Test.** `test_a_refusal_that_asks_for_a_pause_holds_up_no_later_alarm`, and
`test_a_station_that_stands_in_keeps_the_pause_that_the_leader_was_asked_for`.
