# A revised `start_time` beheaded every later download of a cluster that was started by hand

**Found by** a model testing next downloads.

**How it showed.** Once a revision held `start_time`, that overruled the folder's. The next download lost its first records, and the rest were saved under wrong times.

**Cause.** Stations doubted only a file whose dates had moved.

**Fix and cost.** They also hold the hosts if a file that `start_time` dates has the last one's dates and other readings. The status says to revise it.
The same file with most of its values changed is held too, until `placed` is set.
So can one be that is rounded, or that hardly varies and has one column changed: 22 of 5,200 random cases, all of which db56c4d played rightly.

**A later find.** That `placed` also vouched for every later download, which has the same dates under the stale `start_time`. The value that a status names now includes a checksum of the first records.
The one that `up` writes has none, as `up` writes it anew at each start. `test_the_placed_that_is_advised_for_mended_values_does_not_vouch_for_the_next_download` holds this.

**Test.** `test_no_host_starts_on_a_next_download_under_the_last_one_s_start_time`. No attempt failed.
