# A record of autumn's repeated hour was judged an hour early (open)

**Found by** a model running the feed's trials, at seed 281. One of 400 seeds failed.

**How it showed.** H1's record of 01:40 UTC on 31 October 2027 was judged at 00:40. H1 was added to the site later, so its lines had been held. Its logger writes local times without offsets.

**Cause.** Not yet known. The same seed fails without the changes to how rotated copies are found in dated folders.

**Fix.** None has been tried.

**Test.** `test_no_record_of_unlike_loggers_is_judged_in_another_round` is expected to fail.
