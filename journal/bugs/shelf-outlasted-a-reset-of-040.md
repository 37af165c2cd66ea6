# A shelf that outlasted a reset under 0.4.0 hid new damage after the upgrade

**Found by** a model testing the operator's tools.

**How it showed.** Under 0.4.0 an alarm was shelved, and reset once its hanger was mended. After the upgrade the hanger failed again, and its new alarm rose as `shelved`.

**Cause.** Today's rules end a shelf with the reset. But the saved alarms overrule the judge, and they and 0.4.0's checkpoints still had the shelf.

**Fix.** Whenever the judge takes alarms from a checkpoint or from the saved events, it reads from those events which shelves were made for an alarm that has ended.
The next round ends them, and an alarm that had already risen under one pages then. A shelf that was renewed for the new alarm holds.
The same reading restores which alarms have had a shelf that ran out. An overruled judge had forgotten that, so their second failure was silent.

**Cost.** Whoever relied on such a shelf to mute a gauge must shelve its next alarm.

**Test.** `test_a_shelf_that_has_outlasted_a_reset_hides_no_new_damage` and `test_a_second_failure_pages_after_a_shelf_that_ran_out_under_other_rules`.
