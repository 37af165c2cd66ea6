# Real gateways stopped at round 10,000,000

**Found by.** A model reading the code for what three years would bring.

**How it showed.** From that round on, every answer was a bad message. With 2 s rounds that is day 231.

**Cause.** The desk held real gateways to the limit on a site's readings, though they have none.

**Fix.** That limit is now the simulated hosts' alone. It costs nothing.

**Test.** `test_real_gateways_go_on_beyond_the_rounds_that_a_site_may_have` in `tests/station/test_clocks.py`.
