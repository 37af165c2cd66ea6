# Open: a late feed backdates damage after a restore

**Found by** a model testing the alarms.

**How it shows.** Damage was paged during a restore, and the feed came back 70 s after it. The saved rise was dated 13 minutes before the damage.

**Cause.** A page waits 60 s for the lost rounds, and then rises in the last saved round.

**Left to try.** Save the page's own time with its rise, or wait until a feed is connected.

**Test.** `test_damage_that_was_paged_during_a_restore_is_not_backdated_by_a_late_feed` is expected to fail.
