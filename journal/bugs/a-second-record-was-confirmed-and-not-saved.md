# A second record was confirmed and not saved

**Found by** a model testing the feed.

**How it showed.** A logger's clock was set back. The stations confirmed ten late verdicts on its second records, and the log had none.

**Cause.** A verdict's digest left out its values, so one that changed no list passed for its round's repeat. The trials listed every sensor in each verdict, which hid that.

**Fix.** The digest of a verdict with `rivals` covers its values. Covering the `rivals` themselves failed: with `save_values = false`, a forgotten record's repeat was then saved again.

**Cost.** At first, [an upgrade saved such a verdict twice](an-upgrade-saved-late-verdicts-twice.md).

**Test.** `test_a_second_record_is_saved_though_it_changes_no_list`.
