# A lost folder hid a stuck gauge that had not moved for 120 rounds

**Found by** the model that fixed the feed, by reading.

**How it showed.** A gauge that is read in every tenth round stuck, and the feed's folder was lost before that had shown. It was never reported.

**Cause.** Catching up went through the last 120 rounds only, in which the gauge was not lively.

**Fix.** It goes through up to 10,000 kept rounds that the spool has not seen judged.

**An attempt that failed.** Without that bound, an upgraded feed with 100,000 rounds stood still for over 20 s.

**Cost.** The first verdict of a new folder, or of one that 0.4.0 left, waits for one pass over those rounds.

**Test.** `test_a_lost_folder_reports_a_gauge_that_stuck_long_before`.
