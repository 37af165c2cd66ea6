# Processes that were started by hand skipped records of a next download

**Found by.** A model, after [the same loss in `up`](up-ignored-edits.md) was fixed.

**How it showed.** Stations and hosts were started by their own commands on a logger's next download. They skipped as many of its
records as the log had rounds, and said nothing.

**Cause.** Only `up` worked out `first_round`. Every other start took it from the cluster file.

**Fix and cost.** Each station works it out by the same rule. If the file does not continue the log as it is placed, the station judges
nothing until the leader has saved the new place as a note. The leader first waits for the hosts to say how far their clocks had come.
Hosts learn the place from the stations' replies, and load their site again. `up` reads the note too.

So a new download needs a pair before its first round, and a missing host delays that by 30 s. The log has a new kind of note,
and the hosts' messages have three more fields. Stations that lack the readings date rounds by their clocks, and cannot place a file.

**Test.** The three tests in `tests/launch/test_next_download.py` that start processes themselves.

**Attempts that failed.** Leaving two spare rounds after the log's last, without asking the hosts. Hosts that had run on after the
stations stopped were past those rounds, and the download's first records were lost.
