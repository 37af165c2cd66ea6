# A copy served rounds that were given up

**Found by** a model testing the operator's tools, on real processes.

**How it showed.** An off-site copy was paused during a restore. Back in reach, it was told that it must be emptied, and still said `serving`. One number then had two rounds, with no stale mark.

**The cause.** A station that is not believed stops serving because it cannot catch up after its start. This copy had not restarted, and needs nobody's answer to go on.

**The fix.** A copy that meets a station whose log does not go with its own, and that hears no station which it believes, marks its store as a backup is marked.
It then gives nothing, also after a restart, until it has caught up. Its log is untouched, and can still be promoted.

**Test.** `test_a_copy_that_holds_rounds_whose_loss_was_accepted_changes_nothing`, with a paused copy.
