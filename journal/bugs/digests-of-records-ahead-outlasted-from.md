# The digests of records that lay ahead were never dropped

**Found by** the model that fixed the feed, by reading.

**How it showed.** `--from` dropped the held lines, but `feed.sqlite` kept about 60 bytes for each.

**Cause.** Nothing deleted them.

**Fix.** `--from` drops those whose time it passes over. Any other must stay, as its record could still come again.

**Cost.** None.

**Test.** `test_from_drops_what_the_spool_knows_of_earlier_records_that_lay_ahead`.
