# A restore pages a stuck gauge that was mended

**Found by** a model testing the alarms.

**How it shows.** A `stuck` alarm cleared after the backup. After the restore it rose again, and stayed for 70 rounds.

**Cause.** A restored alarm rises without a new report, and a feed reports no motions for rounds that it judges again.

**Why it stays.** Until its next report, a mended gauge gives the same rounds as one that is still stuck. Waiting for that report would delay a true page by up to 120 rounds, and for longer on a mesh. `test_a_restored_stuck_gauge_pages_before_its_next_report` rules that out.
A feed could report its gauges in the first round that it judges again. But the gauge was stuck at that round's time, so the alarm would either rise as now, or clear with too early a date. This was not built.

**Fixed** as [paging ahead](../paging-ahead.md) says.
