# Processes that are started by hand skip records of a next download (open)

**Found by.** A model, after [the same loss in `up`](up-ignored-edits.md) was fixed.

**How it shows.** Stations and hosts are started by their own commands on a logger's next download. They skip as many of its
records as the log has rounds, and say nothing.

**Cause.** Only `up` works out `first_round`. Every other start takes it from the cluster file.

**Test.** `test_processes_that_are_started_by_hand_play_the_next_download_from_its_start` is expected to fail.

**Attempts that failed.**

- Two spare rounds were left after the log's last, without asking the hosts. Hosts that had run on after the stations stopped were past
  those rounds, and the download's first records were lost.
- In 2de4651 the leader worked out the place, saved it as a note, and told the hosts. That passed the test, and two more like it. It was undone
  with those two, as a model testing it found five bugs, one worse than this:
  1. A host that restarted and was told no place played 21 records ahead of its neighbour. `complete` rounds listed false `certain` outliers.
  2. A station that lacked the note judged nothing while the hosts ran.
  3. A leader that still had the old file made no round.
  4. A mended `start_time` played a download twice.
  5. After a `revise`, a third download of elapsed times was never played.

A next attempt must have every host's report name its place, and every station check that, whether or not it has the file.
