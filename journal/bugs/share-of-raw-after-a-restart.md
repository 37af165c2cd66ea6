# The share of raw read 140% after a restart

**Found by.** A model using the page in a browser.

**How it showed.** After `up` was restarted the figure went from 10.7% to 139.9%, and stayed amber for up to 90 rounds
that each used 11%.

**Cause.** The totals began again at the restart, just when every sensor scans and rejoins. They also began again at
each revision of the survey.

**Fix.** They leave out the same 20 rounds as the record of charges, and outlast a revision. So the figure is absent for
20 rounds after a restart.

**Test.** `tests/protocol/test_health.py`.
