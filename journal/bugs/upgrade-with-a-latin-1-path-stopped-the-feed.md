# An upgrade stopped a feed whose file had a Latin-1 name

**Found by** a model testing the fixes of the feed.

**How it showed.** With a line that 0.4.0 had held, the feed judged nothing and retried for ever.

**Cause.** [The spool's conversion](lines-held-before-an-upgrade-stayed-held.md) cast the path's bytes to text.

**Fix.** It decodes them as the feed does.

**Cost.** None.

**Test.** `test_a_line_that_36f3acb1_held_in_a_fed_folder_is_decided_by_a_later_one`.
