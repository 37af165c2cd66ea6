# A logger's slow clock prolonged every shelf

**Found by** a model testing the paging.

**How it showed.** With a clock an hour slow, a shelf of 10 s lasted an hour longer. Works began and ended an hour late.

**Cause.** An action took the gap between the last round and the true time for a standstill.

**Fix.** The next round shows whether it was one. If that is behind too, what was just begun moves back with it.

**Cost.** A shelf that is begun while a backlog is being judged ends early.

**Test.** `test_shelves_and_works_last_as_long_as_was_asked_though_the_records_clock_is_slow`.
