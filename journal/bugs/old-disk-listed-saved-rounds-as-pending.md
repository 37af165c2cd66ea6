# A station on an old disk listed saved rounds as pending

**Found by.** The promise check, in `disks`.

**How it showed.** A station came back on an old disk while the leader was dead. For over 4 s, `/api/pending` listed two rounds as
`refused` that had been saved as `complete`. A longer run of such refusals also raised an unsaved `unreached` alarm. Saved rounds were not touched.

**Cause.** A station decides and lists pending rounds before it has caught up, so that one which restarts alone still detects.
It cannot know that its disk is old, and it refuses every round between that disk's last and the gateways' clock.

**Fix and cost.** A round that the gateways had not begun when the station first heard them cannot have been saved before its start.
Until it has caught up, it lists only those. Earlier refusals raise no alarm. Earlier verdicts still do, as they are true on any disk.

A survivor that restarts on a sound disk cannot tell that from an old one. So its earlier pending rounds, and the one under way,
stay out of `/api/pending` until it has caught up. They are kept, counted in the status, and saved as before.

If every gateway has restarted too and forgotten its clock, nothing tells the station which numbers are taken. What it then lists are
new readings under used numbers, which end as late records. That is [open](old-disk-and-restarted-hosts.md).

**Test.** `test_on_an_old_disk_it_calls_no_saved_round_pending`, `test_of_rounds_that_may_be_saved_none_is_listed_and_only_verdicts_raise_alarms`,
and those on `first_new` in `tests/station/test_port_server.py`.

**Attempts that failed.** None was built. Answering 503 would hide every verdict of a station that restarts alone. Gateways could pass on
how much is saved, but a station can serve a round and die before it has told them.
