# Damage to the alarms' temporary file was served

**Found by** a model reading the project's own stated limits.

**How it showed.** Beyond 32 MB, about four months, the alarms' database spilled into a file without checksums. Wrong bytes from
it would be served and sent, and then get a digest in the snapshot. A full `/var` could stop the alarms too.

**Cause.** The database was SQLite's private temporary one, chosen [to save memory](../derived-file.md).

**Fix.** It stays in memory. That costs about 110 MB for each year of the built-in bridge's rounds, by the figure in that entry.

**Test.** `test_no_disk_holds_any_part_of_a_large_index`. Checked pages below SQLite had been tried before, and broke on ordinary
setups.
