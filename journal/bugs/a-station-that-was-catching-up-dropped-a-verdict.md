# A station that was catching up dropped a verdict's pages

**Found by** a model reading the log of a wiped station.

**How it showed.** It logged an `IndexError` as "the alarms' rules fail on a verdict", and sent nothing ahead for that verdict.

**Cause.** The verdict was under a revision that the station had yet to copy.

**Fix.** Such a verdict is passed over without a fault, and the forecast begins again once the revision is known. A verdict under a borrowed revision already went that way.

**Cost.** None.

**Test.** `test_verdicts_under_a_revision_that_it_has_yet_to_copy_page_once_it_has`.
