# What rose under a shelf never paged

**Found by** a model following up suspected faults.

**How it showed.** The shelf's end gave only `unshelved`, on which no receiver pages.

**Cause.** Nothing remembered the silent rise.

**Fix.** Unless it has been acknowledged since, it is raised again when the shelf ends.

**Test.** `test_an_alarm_that_rose_under_a_shelf_pages_when_that_ends`.
