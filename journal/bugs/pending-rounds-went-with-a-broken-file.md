# Pending rounds went with a broken file

**Found by.** The sweep that spoils each sector of a store in turn.

**How it showed.** A file that could not be opened or written was set aside with its pending rounds, which were then
saved as `refused`, even if the damage was in the notes' index.

**Cause.** Only the rounds still in memory were carried over to the new file.

**Fix.** Those that can be read are carried over too, if the new file gets the same log. If SQLite cannot reach
them, `log/pages.py` searches every page, which reads the whole file once. Round 0 then tells the log. Freed pages are
zeroed, so no withdrawn round is found.

No fix can bring back a pending round whose own page is damaged: that was its only copy. Nor are the rounds taken if
`meta` is damaged and no round 0 can be read, as nothing then says whose they are.

**Test.** `test_a_file_that_is_set_aside_hands_over_the_pending_rounds_that_can_be_read` in
`tests/log/test_store_sectors.py`, and the tests after it.
