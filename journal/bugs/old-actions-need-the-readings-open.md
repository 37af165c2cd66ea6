# Open: shelves and works of 0.2.0 on elapsed times need the readings

**Found by.** A model testing the upgrade.

**How it showed.** The readings had hourly elapsed times and no `start_time`. A station had the event `unshelved` in round 29, as 0.2.0
had. An export of its backup had none.

**Cause.** Version 0.2.0 counted these actions by the readings' interval, and saved it neither in them nor in the rounds' times.
Without the file, they are counted by `round_seconds`.

**What was mended.** An upgraded station saves that interval as a note. Its folder and later backups go by the first such note:
`test_a_backup_made_after_the_upgrade_ends_them_in_the_same_rounds`. It costs one note, and a reading of all notes in each export of alarms.

**Test.** `test_the_last_releases_actions_on_elapsed_times_are_the_same_without_the_readings`, a known issue.

**Why it is open.**

- No fix is possible for a backup from before the upgrade. Two files with the same records, an hour and a minute apart, give the
  same rounds and notes, yet 0.2.0 ended their shelves in different rounds. Counting by `round_seconds` everywhere would make all agree,
  but would move events that 0.2.0 has delivered.
- A running station still goes by its own file. Left to try: its index could look for the note before it takes round 0, and start
  again if one with another interval arrives later.
