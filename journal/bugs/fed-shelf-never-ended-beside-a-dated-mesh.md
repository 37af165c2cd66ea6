# A fed shelf never ended while a dated mesh was down

**Found by.** A model testing the cluster.

**How it showed.** A live gauge was shelved for 10 s, and then failed further. Nobody was paged.

**Cause.** Dated readings took the true clock from the whole site, and only the mesh's rounds ended shelves.

**Fix.** [Each side has its own time](../the-fed-sides-time.md).

**Cost.** A fed shelf's `until_round` is null.

**Test.** `test_a_fed_shelf_ends_by_the_fed_rounds_and_what_rose_under_it_pages`, and the test beside a dated mesh without rounds.

**Attempts that failed.** None.
