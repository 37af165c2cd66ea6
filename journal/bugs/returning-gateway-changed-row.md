# A gateway that was put back could get another row

**Found by** a model testing the clients.

**How it showed.** One gateway was retired for good. Another was retired and put back, and got the first one's row. Its running program was
then never heard, and its sensors were `unreached`.

**Cause.** A gateway that returned counted as new, and took the first free row.

**Fix and cost.** It takes its old row, unless a gateway in use has that. This costs nothing.

**Test.** `test_a_gateway_that_is_put_back_has_its_old_row_though_a_lower_one_is_free`. No attempt failed.
