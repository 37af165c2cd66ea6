# A shelf outlasted its end when the log's times went back

**Found by.** A model testing the upgrade.

**How it showed.** The rounds' times jumped back ten months, to a `start_time` that 0.2.0 had ignored. A shelf of ten minutes
stayed on, and open works were `planned` again.

**Cause.** Both end at a time, and go by the times of the rounds.

**Fix.** A step back moves each shelf, and works that have begun, back by as much, so they keep the time that they had left.
Works that are still to come keep their dates. Rounds that 0.2.0 saved keep their events.

**Cost.** The derived file is worked out again once.

**Leaps forward** still count as time that has passed. In the log they are the same as a standstill or a later download, and
ending a shelf early silences nothing. What such a leap has ended stays ended.

**Tests.** `test_a_shelf_of_ten_minutes_ends_though_the_logs_times_go_back`, and `tests/alarms/test_leaps.py`.

**Attempts that failed.** Keeping the stated times after a leap that undoes the one before [lengthened shelves](moved-works.md). Ending a shelf at its `until_round` too was rejected, as faster readings would cut it short.
