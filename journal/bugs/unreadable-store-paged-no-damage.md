# A lone station that could not open its store paged no damage

**Found by.** A model testing the cluster.

**How it showed.** It conducted rounds as a last resort, but a crack never went ahead. From an empty folder it did.

**Cause.** The index does not open a snapshot that is ahead of the log, which here seemed empty. The fallback first listed the store's notes, and that error was passed over.

**Fix.** [The fallback](../paging-without-the-index.md) takes whatever it can read of the log, and then the pending verdicts.

**Cost.** None.

**Test.** `test_pending_verdicts_page_though_the_store_cannot_be_read`.

**Attempts that failed.** None.
