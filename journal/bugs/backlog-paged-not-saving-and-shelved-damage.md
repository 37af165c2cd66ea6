# A backlog paged `not_saving` and shelved damage

**Found by** a model testing [the fallback](../paging-without-the-index.md), on the day that it was written.

**How it showed.** A feed's backlog of 12,000 rounds was saved at hundreds a second. A shelved gauge paged after 4 s, and `not_saving` after 15 s, though nothing had failed.

**Cause.** An index that was working off a backlog counted the same as one that was stuck.

**Fix.** While an index that has been abreast goes on taking records, there is no outage, and the fallback holds back the outliers that the index has on shelves.
Once the index has taken nothing for 15 s, or has failed, both page as before.

**Cost.** If a shelf ends amid a backlog, its outlier pages only once the index has come to that end. An index that stays slower than the log pages no `not_saving`.
Shared alarms are not held back, as the fallback may give a shelved one's id to new damage.

**Test.** `test_an_index_that_works_off_a_backlog_is_no_outage_and_its_shelves_hold`.
