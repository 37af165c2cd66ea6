# Three empty stations beside a copy began the log again

**Found by** a model testing the operator's tools, on real processes.

**How it showed.** All three disks were lost, and the stations were started on empty folders while an off-site copy ran, as the runbook says. In about one start in four
they saved a new round 0 without `--accept-loss`, and told the copy, which had the only log, that it must be emptied.

**The cause.** An empty station chooses its log once it has heard its peers. It took the copy's identity, but not the copy's term, if the last beat before the choice was another
empty station's. And two stations that had lost data could catch up while their own term was 0, as that is how a new log reaches them. So three stations that knew nothing
took each other's ignorance for a proof.

**The fix.** Both halves are gone. The term comes with the identity. And a log counts as new only if a voter that has lost nothing says that it knows of no term.
`replace-station` also writes the survivors' term into the folder that it prepares. The fix costs nothing.

**Why no check found it.** The explorer gave an emptied station its log for free, and emptied one disk at a time. It now runs the real `Trust` beside a copy,
and with the fix taken back it fails within a second.

**Tests.** `test_empty_stations_that_have_heard_one_beat_of_a_copy_do_not_begin_the_log_again` and
`test_the_explorer_finds_empty_stations_that_take_a_copys_log_for_a_new_one`.
