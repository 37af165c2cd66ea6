# `go-on-without` hung after it had succeeded

**Found by** a model testing the operator's tools, on real processes.

**How it showed.** The gone station had been taken out of the cluster file. The two others saved again within a second, but the command waited for two minutes, and then said that they did not.

**The cause.** It waited for that station to be left out. One that no file lists is removed a moment later, so the command never saw that.

**The fix.** It waits until that station has no vote, whether it is left out or removed.

**Test.** `test_going_on_without_a_station_that_the_file_no_longer_lists_returns`.
