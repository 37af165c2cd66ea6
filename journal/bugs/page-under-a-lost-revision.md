# A page under a lost revision got no saved event

**Found by** a model reading the project's own stated limits.

**How it showed.** A lone station on a backup paged under a revision that the restored log lacked. The id never reached the log.

**Cause.** A rise holds sensor numbers and steps, which could not be read without that revision. So it was left out.

**Fix.** A station that pages under a borrowed revision also keeps the rise in the terms of its log's last one. Sensors keep their numbers across revisions, so the alarm
stands for all that the log knows. An id that has no such sensor is saved as `cleared`, with a reason that names the restore.

**Cost.** The kept page is twice as large. Its restated value allows for a new `zero` or resolution, but not for a new `per_kelvin`, as no station knows the temperature.

**Attempts that failed.** None. A bare `cleared` for every such id was weighed. It would end the receiver's incident though nobody had looked at the damage.

**Test.** `test_an_id_that_was_paged_under_a_lost_revision_is_told_to_the_log` and the test after it.
