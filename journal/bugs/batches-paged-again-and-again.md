# A logger that delivered in batches paged for each batch

**Found by** the model that wrote [the one count](../late-alarms.md), on reading it again. No release had it.

**How it showed.** Each batch overruled its logger's absence, which cleared the alarm, and ten rounds later it rose anew. A disproved outlier was raised again in each gap too.

**Cause.** A shared alarm ended with its spell, whatever the age of the verdicts that ended that. And a sensor in alarm had no value by which to see that it had not moved.

**Fix.** Only a sensor's newest verdicts bring it back. One that has an alarm waits with its uncertain listings as long as it reads as it did when one was overruled.

**Test.** `test_a_logger_that_delivers_in_batches_pages_once_and_not_for_each_batch`.
