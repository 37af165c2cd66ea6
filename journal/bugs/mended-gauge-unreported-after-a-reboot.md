# A gauge that was mended with a reboot stayed stuck at the stations

**Found by.** A search for the mistake behind [the unreported new battery](new-battery-unreported-after-an-outage.md).

**How it showed.** The sensor told of its mended gauge only twice. If the stations were down then, they showed it as stuck until its next report, up to two days later.

**Cause.** News that ends an alarm is repeated, but a reboot lost both that the gauge had been stuck, and that repeats were due.

**Fix.** Flash holds both. So the repeats also outlast a reboot that comes after the first reports.

**Cost.** Five bytes of flash, and up to ten more reports for each such gauge. Runs without such news are as they were.

**Test.** `test_a_gauge_that_was_mended_with_a_reboot_is_told_of_again_after_an_outage`, with a reboot at once, two reboots, and a later one.
