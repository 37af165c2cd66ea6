# A first record from an unset clock shifted every later round

**Found by** a model that fed the forms of public loggers.

**How it showed.** Rounds were dated half a round off for good. Pairs of records then shared a round, and one of each was dropped.

**Cause.** The first record fixed the grid, and a round's second record passed for a fast logger's spare.

**Fix.** A time before September 2001 is held. If a later wrong time does shift the grid, a round's second record is now judged too.

**Cost.** None is known.

**Test.** `test_a_record_from_an_unset_clock_is_held_and_shifts_no_round`, `test_jitter_at_half_a_round_loses_no_record`.

**Attempts that failed.** None.
