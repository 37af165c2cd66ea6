# On the planned mesh, rounds ended with readings still in doubt for the rest of the day

**Found by** a model playing whole days of `steel`.

**How it showed.** On seed 8101, one round in 30 from round 1,173 on was `incomplete`.

**Cause.** Rounds 1,170 to 1,172 each needed a second pass, which ran into the downlink. After three such rounds the gateway cuts its passes
short, for as long as a dozen sensors lack their routes. But 22 that lacked theirs were dead. So every later pass had to end 8 s early.

**Fix.** Only sensors that are heard count, and passes are cut short for three rounds, after five late ones. A mesh whose rounds all run late
now gets its schedule more slowly.

**Test.** `test_sensors_that_died_without_their_routes_never_cut_a_round_short`. No attempt failed.

**Later.** No pass is cut short any more, as [the downlink runs beside it](../planned-lost-readings.md). The test is now
`test_a_schedule_arrives_though_every_pass_runs_far_into_the_downlink`.
