# Silent HTTPS connections swelled a station by gigabytes

**Found by** a model testing the HTTP interface.

**How it showed.** 6,000 connections that sent nothing took a station from 124 to 1,927 MiB, and were held for 60 s.

**Cause.** asyncio keeps 256 KiB for each TLS connection from its first moment, and only open files were counted.

**Fix.** A connection reads 16 KiB at a time, and its 30 s begin before the handshake. At most 1,024 may be without a whole request, and the oldest makes room. A head may have 100 headers, as each costs a hundred times its size. The same connections now take a station to 220 MiB. See [the design](../http-guards.md).

**Cost.** A station takes 4,096 connections, and no longer three quarters of its files. In a flood, a new client can wait some seconds in the kernel's queue.

**Test.** `test_thousands_of_idle_strangers_neither_swell_a_station_nor_lock_others_out`.

**Attempts that failed.** The first buffer was a `bytearray`. asyncio slices it for a second TLS record, and so would have read into a copy. `test_over_https_a_request_in_many_small_records_is_read_as_it_was_sent` guards that.
