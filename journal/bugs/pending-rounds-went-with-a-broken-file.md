# Pending rounds went with a broken file

**Found by.** The sweep that spoils each sector of a store in turn.

**How it showed.** A file that could not be opened or written was set aside with its pending rounds, which were then
saved as `refused`, even if the damage was in the notes' index.

**Cause.** Only the rounds still in memory were carried over to the new file.

**Fix.** Those that can be read are carried over too, if the new file gets the same log. Still lost are those on a damaged
page, and all of them if the schema, `meta` or the root of `pending` is damaged while the station is stopped. A search
of the raw bytes was weighed and not built: it would also find rounds that were withdrawn, and could not tell their log.

**Test.** `test_a_file_that_is_set_aside_hands_over_the_pending_rounds_that_can_be_read` in
`tests/log/test_store_sectors.py`.
