# Unread answers swelled a station without limit

**Found by** a model testing the HTTP interface.

**How it showed.** 173 stalled readers of `/api/links` took a station from 124 to 575 MiB. Each stalled stream held up to 8 MiB.

**Cause.** Only pages of rounds counted their memory.

**Fix.** One middleware counts every answer, and a stream holds 256 KiB of rounds at a time. 400 such readers now take a station to 298 MiB. See [the design](../http-guards.md).

**Cost.** Beyond 128 MiB of unread answers, a reader that has taken nothing for 1 s may be dropped, and a large answer may get 503. Pages grow short from 64 MiB, not 128.

**Test.** `test_stalled_readers_of_any_route_cost_bounded_memory_and_hold_nobody_up`.

**Attempts that failed.** None.
