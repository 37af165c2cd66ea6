# A cumulative download was played again after any edit of `[readings]`

**Found by** a model testing the operator's tools.

**How it showed.** On a site without `top`, `up` played two downloads, and then a file of both and more, with `missing` added.
The second download's records were saved twice, and the log's time went back.

**Cause.** Any change of `[readings]` counted as dating the file anew. And a file was compared only with the `top` lists, so this site had nothing to know it by.

**Fix.** A file is dated anew only if the old settings give it another start. A channel without `top` is compared by its first 16 threshold outliers.

**Cost.** After such an edit, `up` reads the file by the old settings too.

**Test.** `test_a_setting_that_dates_nothing_plays_no_record_again` and `test_a_site_without_top_knows_its_file_by_the_threshold_outliers`.

**Attempts that failed.** At first only rounds with outliers were counted, so one equal reading made a new download the old file, and its first
records were skipped. A model testing the fix found that. The file must now bear out most of all judged rounds. Likewise, one mended
spike made a file that was dated anew pass for another, and an hour of its records was skipped: `test_nor_does_one_mended_outlier_make_it_another_file_when_it_is_dated_anew`.
