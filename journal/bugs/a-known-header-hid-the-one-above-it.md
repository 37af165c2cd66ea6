# A known header hid the new one above it

**Found by** the seeded trial of backlogs with further headers.

**How it showed.** An undeclared logger wrote a new header, and within 60 lines its old one again. If those came together, the records between them were held for good, as lying above the header.

**Cause.** The feed looked through a table's first lines for any header that it knew.

**Fix and cost.** It looks only as far as a further header. That costs nothing.

**Test.** `test_records_under_a_new_header_are_read_though_a_known_one_soon_follows`.
