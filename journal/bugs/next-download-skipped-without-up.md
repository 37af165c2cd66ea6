# Processes that were started by hand skipped records of a next download

**Found by.** A model, after [the same loss in `up`](up-ignored-edits.md) was fixed.

**How it showed.** Stations and hosts were started by their own commands on a logger's next download. They skipped as many of its
records as the log had rounds, and said nothing. If the download began earlier than the last, they played records again, and the log's time went back.

**Cause.** Only `up` works out `first_round`. Every other start takes it from the cluster file.

**Fix.** A host that waits to start reports its file's [specimen](same-file-taken-for-new.md). Every station holds that against the log's, and needs no
file for it. If it is another file, with other dates, under the same `first_round`, the host gets no clock, and the status names the value to set.
The log's end is dated by the saved specimen, as a station without the file dates rounds by the clock.

**Cost.** No round is made until `first_round` is set, and the readings wait. The cluster file has a new key, `placed`, so that no station doubts what `up` has worked out.

**Partly open.** [A log of 0.2.0 has no specimen](next-download-with-the-upgrade.md).

**Test.** `test_processes_that_are_started_by_hand_skip_and_repeat_no_record_of_the_next_download` and
`test_no_host_starts_where_it_would_skip_or_repeat_records`.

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
- Next, each station checked `first_round` by `up`'s rules. While it did not fit, no host could start, and the status named the value to set.
  That was never merged, as a model testing it found false stops, with advice that did harm:
  1. A corrected `time_zone`, or one that was revised under 0.2.0, stopped the hosts. The advice played records twice.
  2. So did appended records from a clock that had stepped by 1 s.
  3. After a station without the readings had led, one mended cell stopped them. The advice gave up the whole file.
  4. A download that began earlier was still played again in silence, if the log held no outlier.

  Those rules only guessed whether a file was the same, which was too little to stop a cluster on.
