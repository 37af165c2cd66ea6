# A third record of one time was dropped

**Found by** a model testing the feed.

**How it showed.** Once, a logger wrote three records with the same second. The third showed a strike, and was never judged.

**Cause.** A further record was taken for a repeat if an earlier further one had its time.

**Fix.** That check is gone. A repeat is known by its value, as for any second record.

**Cost.** None.

**Test.** `test_each_further_record_of_one_time_is_judged_once`.
