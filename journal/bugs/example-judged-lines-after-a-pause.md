# After a pause, the example gateway judged old lines as new

**Found by** a model testing the clients.

**How it showed.** A gateway was paused for 9 s, and its logger fell silent meanwhile. In about one pause of five, a later round was saved
as `complete` from lines four or five rounds old.

**Cause.** A line was dated when it was read, so what had waited in the pipe passed for fresh.

**Fix and cost.** A line is dated by the last look at the input before it came. The example looks 20 times a second, and is 14 lines longer.
It missed [lines behind a full pipe](example-judged-a-backlog.md).

**Test.** `test_a_line_that_came_during_a_pause_is_not_taken_for_a_newer_one`. No attempt failed.
