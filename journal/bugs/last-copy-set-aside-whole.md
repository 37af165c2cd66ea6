# One bad sector that held no record cost the last station its whole log

**Found by** a model testing the operator's tools.

**How it showed.** Two disks were lost, and the third had 512 zeroed bytes at the head of the empty table of pending verdicts. That station moved the only copy to
`damaged-1/` and started empty. With the sector in the interior page of the rounds instead, `replace-station --accept-loss` gave up all 200 sound rounds.

**Cause.** A file that could not be opened or written was set aside without asking whether another station had a copy. And a running station could give out
only the records that SQLite could reach.

**Fix.** Unless another station is known to have a whole copy, the station first [rebuilds](../rebuilding-a-store.md) the file from the sound records in its pages.
A running station does so when it is asked for records while no other station votes, and answers afterwards.

**Cost.** A rebuild took 1.4 s for 50,000 rounds of 1.5 kB, and the station does nothing else meanwhile. With years of rounds, `replace-station` can
lose patience and must be repeated.

**Its limit.** If a note is lost together with the index of the notes, the station starts empty, and a backup is needed.
[The rows that name the log](sector-that-names-the-log.md) have spare copies.

**Tests.** `test_a_bad_sector_that_holds_no_record_costs_the_last_station_none`,
`test_the_last_station_gives_up_only_its_damaged_record_when_its_file_breaks_too` and `test_no_store_is_rebuilt_that_could_mislead`.
