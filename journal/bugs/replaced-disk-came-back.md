# A disk that had been replaced was kept out only by the manual

**Found by.** A model reading the project's records.

**How it showed.** An old disk could hand over rounds whose loss had been accepted. An old machine that woke up voted
beside its replacement, under the same name.

**Cause.** Stations knew each other only by name.

**Fix.** `replace-station` numbers the new disk, and all stations store the number before that disk votes. An earlier
disk is not heard, and its station exits. So it no longer catches up by itself, but must be emptied. Numbering every
empty folder too was rejected: a disk that was merely not mounted could then never be put back.

**Test.** `test_an_old_disk_with_rounds_whose_loss_was_accepted_is_refused_and_kept`,
`test_a_station_that_was_only_paused_is_not_heard_beside_its_replacement`.
