# A late feed backdated damage after a restore

**Found by** a model testing the alarms.

**How it showed.** Damage was paged during a restore, and the feed came back 70 s after it. The saved rise was dated 13 minutes before the damage.

**Cause.** A page waits 60 s for the lost rounds. It then rises after the last saved round, and had that round's time.

**Fix.** If the log's last round is earlier than a page, the event and its alarm keep the page's own time.

**Cost.** Saved events have one more field, which a station of 0.4.0 passes over. While the feed then judges the sound rounds from before the damage, the alarm can be reset. The damage's own rounds raise it again if it was.

**Test.** `test_damage_that_was_paged_during_a_restore_is_not_backdated_by_a_late_feed`. No attempt failed.
