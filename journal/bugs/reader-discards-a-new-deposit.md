# A reader could make a gateway deposit again

**Found by** a model reading the threads of a station. It was never seen in a run, but it shows when the race is played at every line.

**Cause.** On another thread it tested that a damaged deposit was the latest, and then removed whichever was.

**Fix and cost.** A failed read only marks the value, and the port's thread acts on that. That costs nothing. [One owner](../one-owner-of-the-port-server.md) has the design.

**Test.** `test_a_reader_of_a_damaged_deposit_cannot_discard_the_one_that_replaces_it`.
