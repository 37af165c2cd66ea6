# A refused peer redialled without pause, and no status told of it

**Found by** a model testing the stations.

**How it showed.** A host that the stations refused for its readings file connected again about 25 times a second, with two lines in each log every time.
Two programs that ran as one gateway ousted each other just as fast. `/api/status` had no warning.

**Cause.** A greeting counted as success. It reset the pause between attempts, and cleared the complaint.

**Fix and cost.** Only a connection that lasts does either. The status warns of each peer that was refused in the last 10 s, and of one whose young connection is
ousted by another. A peer whose connection breaks within a second of its start redials up to 0.5 s later.

Two such programs still take turns, as the newer must win when a gateway restarts behind a dead connection. Each Answer stands alone, so a
gateway's part of a verdict is from one program's readings, never a mixture.

**Test.** `test_a_peer_that_is_always_refused_dials_ever_slower_and_is_logged_once`, `test_two_programs_under_one_name_are_a_trouble_until_one_ends`,
`test_the_status_warns_of_two_programs_that_run_as_one_host`.

**Attempts that failed.** None.
