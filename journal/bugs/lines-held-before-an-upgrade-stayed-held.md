# Lines that 0.4.0 had held were not decided by their logger's later lines

**Found by** a model testing upgrades.

**How it showed.** Six lines with `600,234` stayed held in a fed folder, though the logger wrote `600,25` after the upgrade.

**Cause.** A logger is known by its source, which the pieces of 0.4.0 lack. So the old and the new lines seemed to be two loggers'.

**Fix.** The spool's conversion gives each piece the source of its file's cursor.

**Cost.** None.

**Test.** `test_a_line_that_36f3acb1_held_in_a_fed_folder_is_decided_by_a_later_one`.
