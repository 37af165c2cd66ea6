# A revision of fed gauges delayed another gauge's page

**Found by** the trial of many tellings.

**How it showed.** A revision added a gauge whose logger was off. Another hanger's uncertain page came up to two rounds late.

**Cause.** A changed sensor that is unreached was taken to await its letter, and its channel's uncertain outliers then count as missing. But a feed sends no letters.

**Fix.** Nobody awaits a letter in a feed's verdict.

**Cost.** A new fed channel whose loggers start one after another can raise uncertain alarms two rounds sooner.

**Test.** `test_gauges_that_a_revision_changes_while_their_logger_is_off_delay_no_page`
