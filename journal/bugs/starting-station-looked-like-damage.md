# A check without write access could take a starting station for damage

**Found by.** A model reading the code.

**How it showed.** `verify` and `backup` read a stopped station's store without a lock. If the station started
meanwhile, they could read half-changed pages.

**Cause.** SQLite cannot lock where it cannot write.

**Fix.** Such a read ends by comparing the files' sizes and times. If they changed, the command says so and asks to be
repeated.

**Test.** `test_a_station_that_starts_during_such_a_check_is_not_taken_for_damage`.
