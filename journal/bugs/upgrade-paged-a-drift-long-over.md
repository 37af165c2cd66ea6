# An upgrade paged a drift that was long over

**Found by** a model testing the figures.

**How it showed.** A gauge had moved by 15 while `drift` was 20. Fifty days later, with `drift` at 10, an upgrade of the feed paged for that.

**Cause.** The feed sends its kept medians again. The archive took them for late ones, so their days were judged again under today's settings.

**Fix and cost.** A row that repeats one of a judged day makes no check due. Each note with late rows costs one read of the archive. A median that really is late or changed still has the days since then judged under today's settings.

**Test.** `test_medians_that_come_again_unchanged_are_not_judged_by_a_later_setting`.
