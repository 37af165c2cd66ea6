# A test's fake station took back a port that it had given up

**Found by** CI, in `test_the_status_says_when_time_stands_still_for_want_of_a_host`.

**How it showed.** `up` ended at once with "cannot listen on 127.0.0.1:39099: Address already in use", though it had set that port aside.

**Cause.** The kernel hands a port that is set aside to nobody: none of 100,000 requests for a free port got one of 1,000 such ports. Only
a program that asks for it by number can have it. The tests' fake station gave its port up when it stopped, and asked for it by number
when it started again. Another test's `up` could choose the port in between. The failed run did not record who had the port. But an audit of
each `bind` by Python in the 2,000 tests that use sockets found over 200 such requests, and all came from the fake station.

**Fix and cost.** The fake cluster sets its ports aside until its test ends, as a launcher does. The product is unchanged.

**Test.** `test_launchers_stay_off_the_port_of_a_fake_station_while_it_is_stopped`
