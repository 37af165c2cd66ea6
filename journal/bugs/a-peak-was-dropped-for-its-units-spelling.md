# A peak was dropped for its unit's spelling

**Found by** a model testing the feed.

**How it showed.** An event file without units had an overload, beside a table with units. There was no alarm and no warning.

**Cause.** A record counted among its round's extremes only if its label had the same code as that of the round's own record.

**Fix.** It counts if it goes by the same revision, which is what the comparison stood for.

**Test.** `test_a_peak_counts_however_its_unit_is_spelt`.
