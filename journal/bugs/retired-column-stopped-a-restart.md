# A retired sensor's column kept hosts and stations from starting

**Found by** a model testing the readers.

**How it showed.** A sensor `T(2)`, or `S3 (spare)` beside `S3`, was retired as the runbook says. At its next start every process exited with "may hold
other times" or "duplicate sensor". Adding such a sensor did the same to a folder with the new readings and the old roster.

**Cause.** A heading outside the folder's roster was taken for a time, or for a name and a unit, before it was asked whether another revision might have it.
[An earlier fix](retired-column-read-as-a-namesake.md) knew the retired names, but a process reads its folder before it has the log.

**Fix and cost.** Where other names may pass, a sensor takes the heading that is closest to its name, and `T` or `Ts` after the time is a name.
Such a column is [noted](misspelt-names-dropped-on-a-restart.md) if no revision has it, where it used to be refused. `check` is as strict as before.

Where the headings alone cannot tell, [a start was still refused](retired-column-that-only-the-log-explains.md).

**Tests.** `test_a_folder_is_read_though_only_another_revision_has_a_column_s_sensor`, `test_a_restart_still_refuses_columns_that_nothing_tells_apart`.
