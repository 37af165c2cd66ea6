# The warning of lost lines never reached the status

**Found by** a model that tried to break the feed's redesign.

**How it showed.** Only the feed's log said that a file had been replaced while it was away.

**Cause.** Each revision clears the warnings, and so did the first that the feed heard of.

**Fix.** A warning of a loss stays for its hour, as no setting undoes it. It has no other known cost, and no attempt failed.

**Test.** `test_a_warning_of_lost_lines_outlasts_the_first_station_s_site`.
