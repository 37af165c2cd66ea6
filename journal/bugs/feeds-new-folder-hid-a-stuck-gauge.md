# A feed with a new folder never reported a gauge that had just stuck

**Found by** a model testing restores.

**How it showed.** A lively gauge stuck ten rounds before the folder was lost. No alarm came in 500 further readings, though the file still had the lively ones.

**Cause.** The gauges' motion was worked out from the spool's last rounds at the start, when a new spool has none.

**Fix.** That is done just before the first verdict, when the sources have been read.

**Cost.** None.

**Test.** `test_a_new_folder_reports_a_gauge_that_had_just_stuck`.
