# Open: a restore pages a stuck gauge that was mended

**Found by** a model testing the alarms.

**How it shows.** A `stuck` alarm cleared after the backup. After the restore it rose again, and stayed for 70 rounds.

**Cause.** A restored alarm rises without a new report, and a feed reports no motions for rounds that it judges again.

**Left to try.** Have the feed report all gauges after a restore. Merely waiting for the next report would delay a true page by up to 120 rounds.

**Test.** `test_a_restored_stuck_gauge_whose_next_report_shows_it_mended_does_not_rise` is expected to fail.
