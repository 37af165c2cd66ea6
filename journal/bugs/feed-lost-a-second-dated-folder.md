# Of two rotations into dated folders, the second was lost without a warning

**Found by** a model testing the feed's rotation rules.

**How it showed.** While the feed was stopped, its file was moved into `2027-01-07/`, and the next into `2027-01-08/`. No record of the second was judged.

**Cause, fix and cost.** They are those of [the link that skipped a day](feed-link-skipped-a-day-s-folder.md).

**Test.** `test_a_folder_that_differs_from_a_copy_s_only_by_its_date_holds_copies_too`.
