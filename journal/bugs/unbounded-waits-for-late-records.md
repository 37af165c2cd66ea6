# Two waits for late records had no bound

**Found by** a model testing the paging on running clusters.

| how it showed | cause | fix |
|---|---|---|
| A hanger whose false alarm had been disproved stopped taking load. With any logger dead, it never paged | A sensor in alarm waited for as long as records were missing | It waits for `unreached_rounds`. If its spell began as records went missing, it also waits as long as they took before |
| A hanger leapt, and paged only when its twins' logger delivered, 50 rounds later | While earlier listings were being overruled, nothing asked whether it had moved | `on_rounds` listings that have moved by 4 d end that wait, also across a revision |

**Cost.** A smaller move still waits for the twins' records, which are coming. Half a threshold was tried first, and each load then paged. A logger that is much later than it has ever been raises an uncertain alarm.

**Test.** `test_a_disproved_alarm_does_not_wait_for_ever_for_a_dead_logger` and `test_a_sensor_that_leaps_does_not_wait_for_its_twins_late_logger`.
