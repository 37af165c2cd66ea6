# Clients' reads of a hung disk could block the calls for help

**Found by** a model reviewing the code.

**How it showed.** Only by reading, and then in a test. With every thread stuck, no name was looked up, so no peer was dialled and no page was sent.

**Cause.** asyncio has one pool of threads for all blocking work.

**Fix.** Name look-ups have a pool of their own, and so have clients' requests.

**Cost.** Up to 24 more threads, which start only when they are needed.

**Test.** `test_names_are_looked_up_while_every_thread_is_stuck`, and `test_clients_that_read_a_hung_disk_leave_the_stations_own_threads_free`.

**Attempts that failed.** None.
