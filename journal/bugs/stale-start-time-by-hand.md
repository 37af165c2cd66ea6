# A revised `start_time` beheaded every later download of a cluster that was started by hand

**Found by** a model testing next downloads.

**How it showed.** Once a revision held `start_time`, that overruled the folder's. The next download lost its first records, and the rest were saved under wrong times.

**Cause.** Stations doubted only a file whose dates had moved.

**Fix and cost.** They also hold the hosts if a file that `start_time` dates has the last one's dates and other readings. The status says to revise it.
The same file with most of its values changed is held too, until `placed` is set.

**Test.** `test_no_host_starts_on_a_next_download_under_the_last_one_s_start_time`. No attempt failed.
