# A limit: shelves and works of 0.2.0 on elapsed times need the readings

**Found by.** A model testing the upgrade.

**How it showed.** The readings had hourly elapsed times and no `start_time`. A station had the event `unshelved` in round 29, as 0.2.0
had. An export of its backup had none.

**Cause.** Version 0.2.0 counted these actions by the readings' interval, and saved it neither in them nor in the rounds' times.
Without the file, they are counted by `round_seconds`.

**Test.** `test_a_conversion_counts_a_shelf_of_0_2_0_by_the_file_beside_it`. The manual states the limit as a step of the upgrade.

**Why it stays.** No fix is possible for a backup from before the upgrade. Two files with the same records, an hour and a minute apart, give the
same rounds and notes, yet 0.2.0 ended their shelves in different rounds. Counting by `round_seconds` everywhere would make all agree,
but would move events that 0.2.0 has delivered.

**An attempt that failed.** An upgraded station saved its file's interval as a note, and its folder and later backups went by the first such note.
That mended them where the file had stayed the same. But the first file after the upgrade need not be the one that 0.2.0 played. Exports that had
been right then went wrong for good, and an alarm lost its acknowledgement. It was undone.

**One that was not built.** The note could be saved only if the file's readings are shown to be those in the log. But readings do not show an interval:
the two files above both pass. If the elapsed times were corrected before the upgrade, the note would again make a right export wrong for good.

**Another that was not built.** The `derived.sqlite` of 0.2.0 has the rounds in which its shelves were to end, and those bound the interval. That would help only a folder which still has that cache.

**Narrowed in 0.4.0.** The log is [converted once](../saved-events.md), so all stations and later backups agree. A conversion that has
no readings says that those rounds are unknown. It still counts by `round_seconds`: that is right for numbered readings, whose logs look
the same, and whose events must not change. A conversion beside another file than 0.2.0 played is wrong for good, and says nothing.
