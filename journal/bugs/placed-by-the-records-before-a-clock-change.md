# A file was placed by its records before a clock change

**Found by** a model testing next downloads.

**How it showed.** Local times were played past the gap at the start of summer time. The file was then imported again with its zone, or an overlapping download
came with the zone set. `up` skipped an hour, and said that it went on where it stopped.

**Cause.** The place was that at which most known records agree, and most lay before the gap.

**Fix and cost.** If the last two known records lie an hour from that place, they count. They come from the specimen, or from the log's outliers. There is no cost.

**Still open.** The specimen has four records for each doubling. If fewer than two of those that were played follow the gap, and the log lists no outliers since, the hour is still skipped.
Hosts that are started by hand have only the specimen. A fix must keep the file's gaps in the specimen, which was not tried.

**Tests.** `test_an_overlap_under_a_corrected_zone_is_placed_by_the_records_after_the_clock_change`, and
`test_a_file_that_is_exported_again_with_its_offsets_skips_no_record`, whose last case is marked `known_issue`.

**Closed** by [bookmarks](../bookmarks.md). Such a file is now asked about, and `tests/sim/host/test_joining.py` has the case.
