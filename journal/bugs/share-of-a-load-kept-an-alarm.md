# A gauge that felt a little of a load kept its alarm

**Found by** a model testing the stations.

**How it showed.** A jam added 7.5 d to a channel, and 1.25 d to one gauge. Its alarm stood after the jam.

**Cause.** [The rule for cascades](cascade-cleared-every-alarm.md) spared a gauge only if it was listed right inside the place that its crowd had left.

**Fix and cost.** It also spares one that was listed within 2 d of that place as the crowd leapt away, has not leapt since, and now reads inside it.
The crowd must have lain there in three quarters of the last 120 rounds, as far as they are known. So after loads that took longer, the gauge needs a reset.
Damage that cancels a lasting load in the same round, and that all others later share, reads the same and clears.

**Test.** `test_so_does_one_that_felt_little_of_the_load_unless_it_snapped_under_it` and `test_a_hanger_that_stays_where_a_load_put_it_awaits_no_crowd`, in `tests/alarms/test_cascade.py`.

**Attempts that failed.** The first fix looked only at the round before. A shock then passed for the crowd's own place, and a later cascade cleared the hanger that it had broken.
The second asked for all 120 rounds, so that one earlier lorry kept the alarm: `test_one_that_felt_little_of_a_load_clears_though_its_crowd_had_moved_before`.
