# A gateway that was put back could get another row

**Found by** a model testing the clients.

**How it showed.** One gateway was retired for good. Another was retired and put back, and got the first one's row. Its running program was
then never heard, and its sensors were `unreached`.

**Cause.** A gateway that returned counted as new, and took the first free row.

**Fix and cost.** It takes its old row, unless a gateway in use has that, or one leaves from as near as it stood itself. This costs nothing.

**Test.** `test_a_gateway_that_is_put_back_has_its_old_row_though_a_lower_one_is_free`.

**An attempt that failed.** At first the old row always won. A model testing that found that a gateway went dark when it was renamed to a retired one's name:
`test_a_gateway_that_is_renamed_to_a_retired_name_keeps_its_own_row`.
