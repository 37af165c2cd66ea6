# A page under a lost revision gets no saved event

**Found by** a model reading the project's own stated limits.

**How it shows.** A lone station on a backup pages under a revision that the restored log lacks. The id never reaches the log.

**Cause.** A rise holds sensor numbers, which mean nothing without that revision.

**Attempts.** Nothing was tried. A fix would save the page with its sensors' names, in a new kind of note. Saving a bare `cleared` for the id was considered.
It would end the receiver's incident though nobody had looked at the damage, which is worse than leaving that open.

**Test.** `test_an_id_that_was_paged_under_a_lost_revision_is_told_to_the_log` is expected to fail.
