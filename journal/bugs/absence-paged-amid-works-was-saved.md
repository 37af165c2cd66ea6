# An absence that was paged amid works was saved

**Found by** a model testing [the fallback](../paging-without-the-index.md).

**How it showed.** A gauge was unplugged under works while the leader rebuilt its index. The fallback paged it, and the log then raised that alarm amid the works. An operator acknowledged it. When the works ended with the gauge still dead, nobody was paged.

**Cause.** The log adopted a paged absence without asking whether works excused its sensors.

**Fix.** It adopts none for the sensors that the last round excused. A page that has no others is cleared at once, and the count begins when the works end.

**Cost.** The fallback still sends that first page.

**Test.** `test_an_absence_that_was_paged_amid_works_rises_only_after_them`.
