# The report promised a catch of a limit that can never alarm

**Found by.** A model testing the clients.

**How it showed.** With `high = 1200` and `range = [-1000, 1000]`, it said that a common rise of 1,200 would be caught.

**Cause.** The figures went by all limits, though the revision records which lie outside the range.

**Fix.** They leave those out.

**Cost.** None.

**Test.** `test_no_catch_is_promised_of_a_limit_outside_the_range`.

**Attempts that failed.** None.
