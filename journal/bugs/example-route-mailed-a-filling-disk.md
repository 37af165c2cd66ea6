# The example routes only mailed the warning of a filling disk

**Found by.** A model reading the manual.

**How it showed.** The runbook says that it pages.

**Cause.** No route of `deploy/alertmanager.yml` matched `OddspanDiskFilling`.

**Fix.** It goes to the pager.

**Cost.** None.

**Test.** `test_the_example_routes_send_damage_to_the_pager`.

**Attempts that failed.** None.
