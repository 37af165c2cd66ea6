# After a restore, a gauge's readings got its successor's zero

**Found by** a model testing the feed, and by the feed's trials.

**How it showed.** Two lost revisions were saved again as one, and the readings from between them were judged by the later zero. A new zero that was saved just after a restore reached back in the same way.

**Cause.** The latest revision stood in for every lost one, and any new baseline freed all waiting readings.

**Fix.** A lost revision's stand-in is the last that changes nothing which was right. Readings from before a further lost baseline wait for their own.
The trials had allowed the successor's zero. They now require that of the reading's time, and their operator saves earlier terms again while the status asks for them.

**An attempt that failed.** Requiring the lost channel in the same way held for good the readings that the lost revision had itself not taken, for their unit.

**Cost.** Those readings stay in the spool, and named in the status, until their baseline is saved again or `--from` passes them over.

**Tests.** `test_readings_wait_for_the_zeros_that_a_restore_has_lost`, `test_a_new_zero_just_after_a_restore_does_not_reach_back_to_the_lost_rounds`, `test_a_zero_that_was_saved_again_at_once_is_awaited_after_a_second_restore`.
