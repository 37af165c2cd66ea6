# A gateway answered under a site that a new log had replaced

**Found by.** A model testing the stations.

**How it showed.** A new log was begun, with other zeros, under a running gateway. A round was then judged as exact
from readings with the old zeros.

**Cause.** A `Port` takes up a new site as the next round begins, but its reports vouched for the new one at once. Both
were revision 0.

**Fix.** Each Answer bears the digest of the site that it was made under, and a gateway that goes over to
[another log](clock-of-another-log.md) gives up its present round.

**Test.** `test_readings_that_were_taken_under_a_replaced_site_do_not_count` and
`test_a_running_gateway_judges_by_the_site_of_a_new_log` in `tests/examples/test_wired.py`.
