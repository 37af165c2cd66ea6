# A restore that lost a reset revived its shelf, and ended the alert for live damage

**Found by** a model testing the operator's tools, as a lead. It was then shown on a running cluster.

**How it showed.** An alarm was shelved, and a backup was made. The hanger was mended and its alarm reset. It failed again and paged. The log then went on from the backup:
the new alert was resolved as lost, and the damage stayed under the old shelf.

**Cause.** The alarms did not know of the restore, so they took the backup's actions for the latest.

**Fix.** After an accepted loss the stations save one note, which says where the log went on. It ends the shelves from before that place.
The next listings of an older `outlier` or `limit` alarm count as a second failure, and page. That includes an alarm that the backup has as `new`, as a webhook's receiver may have seen it end.

**Cost.** After `--accept-loss`, all damage that is still listed pages once, and shelves must be made again. For a loss that 0.4.0 accepted, that happens at the upgrade,
unless the alarm has risen or been handled since. Each such rise fetches its sensor's history, within the usual budget.

**Test.** `test_damage_behind_an_alarm_from_before_a_restore_pages_once` and `test_a_restore_leaves_mended_damage_and_later_actions_in_peace`.
