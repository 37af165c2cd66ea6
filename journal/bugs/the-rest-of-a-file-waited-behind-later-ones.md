# The rest of a file waited behind later ones, and got autumn's second hour

**Found by** a model testing the feed. It was never released.

**How it showed.** A feed was down across the end of summer time. The last ten minutes of the hourly file that it had been reading were dated an hour late.

**Cause.** That small rest and the large later files were in two queues. The small one always counted as overtaking, so its lines waited until both hours had been read.

**Fix and cost.** Pieces that came before their source's backlog are read before it, and a source's bulk waits for them. That is at most a few slices, unless the stations have long been away.

**What failed.** At first a piece had to come before the backlogs of all sources. A second logger's rest then still waited.

**Tests.** `test_the_rest_of_a_file_keeps_its_hour_of_autumn_though_a_long_one_follows` and `test_the_rest_of_a_file_keeps_its_hour_of_autumn_though_another_source_has_a_backlog`.
