# A station that was relisted as a copy was dialled by nobody

**Found by** a model testing the rule for [former stations](../former-stations.md), on real processes.

**How it showed.** The first of three stations was stopped, moved to `[[copies]]`, and started on an empty folder. It heard nobody for 30 s, and paged `not_saving`.

**The cause.** The others kept the removed station in its old place for 30 s, and so waited for it to dial. Without its `stations.json` it took itself for the last, and waited too.

**The fix.** Those 30 s let a station learn that it was removed, which a copy learns anyway. So once the log has dropped it and it is not connected, it is dialled as a copy at once.
The copy then served after 3 s. No cost is known.

**Test.** `test_a_removed_station_that_is_away_is_dialled_as_a_copy_at_once`.
