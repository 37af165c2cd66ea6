# A shelf outlasts its end when the log's times go back (open)

**Found by.** A model testing the upgrade.

**How it showed.** The rounds' times jumped back ten months, to a `start_time` that 0.2.0 had ignored. A shelf of ten minutes
stayed on, and open works were `planned` again.

**Cause.** Both end at a time, and go by the times of the rounds.

**Fix and cost.** None yet.

**Test.** `test_a_shelf_of_ten_minutes_ends_though_the_logs_times_go_back`, which is expected to fail.

**Attempts that failed.** None.
