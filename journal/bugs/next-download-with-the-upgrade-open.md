# A next download that comes with the upgrade loses records, if the processes are started by hand (open)

**Found by** the model that fixed [the same loss at later starts](next-download-skipped-without-up.md).

**How it shows.** The first start after an upgrade from 0.2.0 is on a next download, and not by `up`. As many records as the log has rounds are skipped, in silence.

**Cause.** Stations know a next download by the last file's specimen, and 0.2.0 saved none.

**Test.** `test_no_host_starts_on_a_next_download_that_came_with_the_upgrade` is expected to fail.

**Attempts that failed.** Stopping the hosts on the log's times and outliers alone gave [false stops, with advice that did harm](next-download-skipped-without-up.md).
A round of 0.2.0 does not say whether a file, an earlier zone or a clock dated it.
