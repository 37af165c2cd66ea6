# `RoundsNotExact` missed refusals that were saved all at once

**Found by** a model reading the project's own stated limits.

**How it showed.** After an outage its rounds are saved as refused within a second, and the alert stayed quiet.

**Cause.** It went by the last round's status at each scrape.

**Fix.** The new counter `inexact_rounds_total` follows from the log, and the alert goes by its growth too.

**Test.** `test_rounds_that_no_scrape_saw_are_counted_if_they_are_not_exact`, and a case in `deploy/alerts.test.yml`.
