# The dashboard showed answers that were marked as stale without a word

**Found by** a model reading the dashboard.

**How it showed.** A station that believed it had a pair, but could not catch up, served its alarms with `Oddspan-Stale`. The page had no banner.

**Cause.** The page judged by the station's status alone, and never read the header.

**Fix.** Each answer that the page holds keeps its mark. While any has one, a banner says so, and the answer is asked for again.

**Cost.** One request a second for each such answer, while the station has a pair.

**Test.** `test_answers_that_are_marked_as_stale_get_a_banner_until_fresh_ones_have_come`.

**Attempts that failed.** None.
