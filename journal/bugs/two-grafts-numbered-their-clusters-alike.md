# Two grafts in one round numbered their clusters alike

**Found by** the fault simulation's check that [no name is given twice](two-plans-had-one-name.md), on seed 2, once other changes had drawn its luck anew.

**How it showed.** Only in that check. A report of the first cluster could have been taken to count the second one's sensors, and so have given a wrong verdict.

**Cause.** A graft names its new clusters after its round, and numbers them. It began after those of that name which it found among the gateway's routes. A deputy rebooted
within a round, took the deposits again in place of its routes, and grafted again from number 0.

**Fix.** The gateway's flash records how many numbers the round has used. Grafts and schedules both go by that, and neither searches the routes any more.
A run without two namings in one round sends the same frames as before.

**Tests.** `test_random_faults_break_no_promise_and_rounds_become_complete_again`, and seed 2 of `test_small_clusters_and_short_shifts_break_no_promise_and_the_mesh_is_whole_again`. Both failed before the fix.
