# A live overload had hours of rounds judged without a logger

**Found by** a model testing the feed. It was never released.

**How it showed.** After a stop of six hours, one logger's short file was read at once, and ended in an overload. All 720 rounds were judged without the other logger's long file. A sound cable whose twins were there paged as an outlier.

**Cause.** An overload ended the wait of up to 2,000 rounds, if each had any record.

**Fix and cost.** While a backlog is unread, it ends the wait of only ten minutes of rounds. More are passed over, and give whole late verdicts, unless the backlog is so short that the overload waits for it.

**Test.** `test_a_live_overload_has_no_long_row_of_rounds_judged_without_another_logger_s_backlog`.
