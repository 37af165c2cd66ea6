# A lost revision still came back from a gateway

**Found by** a model testing [the first fix](lost-revision-came-back-from-a-gateway.md).

**How it showed.** A restore lost a revision with a threshold of 5,000. The gateway was cut off meanwhile, or heard the new leader for 1 s and then lost power.
It came back while one station was alone. That paged no crack, and all its rounds were saved as `refused`.

**Cause.** `last_loss` guarded only the gateway's file, not what a running gateway lent. And the file took a leader's `last_loss` 2 s before that leader took the revision back.

**Fix and cost.** A peer takes a station's `last_loss` only once that station's log has all its revisions, and reports it. A station that knows it for an earlier one borrows nothing from that peer, and has it
forget them after 2 s. So a restored station now shows its pending verdicts under a borrowed revision, unless it is on a backup. It costs a digest in each reply, and a number in each report.

**Test.** `test_a_lone_station_borrows_no_revision_from_before_a_restore` and `test_kept_revisions_are_not_used_after_a_brief_word_from_a_restored_leader`.
`test_after_a_restore_it_shows_those_verdicts_unless_it_is_on_a_backup` has real processes. It replaces an expected failure whose fake could not tell the two cases apart.

**Attempts that failed.** The first form took saved revisions back in two cases. A station on an old disk took a later mark for an earlier one. It now borrows under a mark that it does not know,
with a backup's doubts. So a revision [can still come back](backup-doubts-a-borrowed-revision.md) if a second rebuild from the same backup has forgotten the first. And a gateway without its folder kept the mark 0 for
revisions that a lone station had passed on. That station now vouches for them.
