# A station on an old disk lists saved rounds as pending (open)

**Found by.** The promise check, in `disks`.

**How it showed.** A station came back on an old disk while the leader was dead. For over 4 s, `/api/pending` listed two rounds as
`refused` that had been saved as `complete`. Saved rounds were not touched.

**Cause.** A station decides and lists pending rounds before it has caught up, so that one which restarts alone still detects.
It cannot know that its disk is old.

**Fix and cost.** None yet. Answering 503 until it has caught up would hide the verdicts of every station that restarts alone.

**Test.** `test_on_an_old_disk_it_calls_no_saved_round_pending`, which is expected to fail.

**Attempts that failed.** None was built.
