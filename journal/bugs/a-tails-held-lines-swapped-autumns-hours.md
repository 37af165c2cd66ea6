# Lines that were held from a backlog's end swapped autumn's hours

**Found by** the feed's seeded trials. It was never released.

**How it showed.** A long backlog was held for a wrong declaration. Once that was mended, two records of the repeated hour had each other's times.

**Cause.** The backlog's end was read first, and so was held first. Held lines that came together are read again in the order in which they were held.

**Fix and cost.** Nothing is held before its turn. A piece with such a line gives its other records, stays, and is read again. So its warning comes only when the backlog has been read.

**Test.** `test_messages_that_a_tail_has_had_held_keep_their_hours_of_autumn`.
