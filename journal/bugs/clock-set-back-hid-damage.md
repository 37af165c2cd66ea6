# After a logger's clock was set back, lasting damage raised no alarm

**Found by** a model testing the paging on running clusters.

| how it showed | cause | fix |
|---|---|---|
| Thirty late verdicts in a row listed a hanger, as an outlier and beyond a limit, and nothing rose | A track is dropped once no gap around it could complete a spell. The first records had left none, so each second record counted from nothing | The chronology remembers which instants have had a rival, and a track near one is kept |
| Second records with one more dead gauge, or without the other loggers, counted for nothing | A rival was inferred from equal coverage | The feed names the sensors whose readings are second ones in the verdict |
| One logger's step paged another logger's strike, which had been reset | Such a verdict repeats the others' first readings, and all were taken for new | The same |
| A second failure never paged, if the clock went back into the time of the first | Its listings joined that spell, which had been told | Where a sensor's second readings begin, its ended spells are forgotten |

**Cost.** A few bytes at the end of such a verdict, which 0.4.0 reads past, and which its digest leaves out. A verdict without them is still taken for a rival if it hears the same sensors and adds no reading.

**Test.** `test_a_second_failure_pages_though_a_clock_was_set_back_into_the_first`, `test_damage_alarms_after_its_loggers_clock_was_set_back`, `test_damage_in_second_records_alarms_though_their_verdicts_lack_other_loggers` and
`test_one_loggers_second_records_do_not_raise_anothers_damage_that_was_reset`.
