# `/api/outlines` answered 500 for a large `after`

**Found by** a model testing the interface.

**How it showed.** `after=2**63` gave a bare "Internal Server Error".

**Cause.** The number went to SQLite as it was.

**Fix and cost.** It is cut to the log's length, at no cost. The test tries three such numbers in every whole-number parameter of every route that reads, and found no other.

**Test.** `test_no_route_fails_on_a_number_that_no_machine_word_holds`.
