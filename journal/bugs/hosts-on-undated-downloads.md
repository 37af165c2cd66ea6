# Hosts on different downloads without dates were judged together

**Found by** a model reviewing [the check of hosts' dates](hosts-on-different-downloads.md).

**How it showed.** With numbered rounds or elapsed times, a host that was restarted on another download was heard beside the others, and rounds mixed two records.

**Cause.** Hosts were compared only by their files' dates.

**Fix and cost.** A station compares their [specimens](same-file-taken-for-new.md) too, and drops the later comer if most cells differ.
Neighbours do the same, and hear none of such a host's radios, or [its sensors would report through them](rolling-restart-mixed-downloads.md).
That costs up to 14 kB to each neighbour at a start or a revision.
An appended or mended copy passes, and so do files with no sensor in common.

**Test.** `test_hosts_on_downloads_without_dates_are_compared_by_their_readings` and `test_neighbours_know_another_download_by_its_readings_too`. No attempt failed.
