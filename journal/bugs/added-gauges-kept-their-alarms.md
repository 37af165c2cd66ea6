# Sound gauges that a revision had added kept their alarms

**Found by** a model testing the fix for [the excuse after an outage](leap-into-a-crowd-excused.md), with which it came.

**How it showed.** Twelve gauges of a new kind were added. Four reported ten rounds before the rest, and their alarms stood until they were reset.

**Cause.** Only the first roster's sensors counted as not yet heard.

**Fix and cost.** Added sensors count too. They count in every channel's census, which is harmless: the first verdict that covers one takes it out of all.
`test_an_added_sensor_is_no_newcomer_to_another_channel_once_it_has_been_heard` shows that.

**Test.** `test_gauges_that_a_revision_adds_clear_once_the_rest_of_their_kind_report`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
