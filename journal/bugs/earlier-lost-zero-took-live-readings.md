# An earlier lost zero that was saved last took the present gauge's readings

**Found by** a model testing the feed.

**How it showed.** A restore lost the zeros 200 and 400. The operator saved 400, then 200 for the readings that waited for it, and 400 again. Meanwhile live readings were judged under 200, and raised a false alarm.

**Cause.** No baseline was outdated any more once the last lost one had been saved.

**Fix.** A baseline that a lost revision had replaced is outdated when it is first saved again, in whatever order. Later readings wait for the next one.

**Cost.** An operator who really wants to go back to it must save another in between, or use `--from`. The status names the readings that wait.

**Test.** `test_a_replaced_zero_that_is_saved_after_its_successor_gets_no_live_reading`.
