# A zipped upload gave no warning

**Found by** a model testing the feed.

**How it showed.** A `.zip` in a fed folder was not read, and the status did not name it.

**Cause.** Such files were dropped before the unread ones were listed.

**Fix.** They are listed, with the advice to unpack them.

**Test.** `test_a_file_that_is_packed_in_another_way_is_named`.
