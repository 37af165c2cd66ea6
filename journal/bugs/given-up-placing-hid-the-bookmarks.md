# Without the note of its first placing, a log seemed to have no bookmark

**Found by** a model that gave up each note of a log in turn.

**How it showed.** The hosts would not start on the next overlapping download, as "the log has no bookmark yet".

**Cause.** The search for a bookmark skipped the rounds before the first placing, and took their number from that note. A placeholder has another id.

**Fix and cost.** Each round names its placing, so the search goes back until one has none. It costs nothing.

**Test.** `test_a_log_that_has_given_up_its_first_placing_still_finds_its_bookmark`.
