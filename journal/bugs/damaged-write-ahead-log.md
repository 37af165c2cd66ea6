# `verify` called a store sound whose latest rounds were cut off

**Found by** a model testing the operator's tools.

**How it showed.** One bit rotted in the write-ahead log of a station that had been killed. `verify` and `backup` reported 10 sound rounds of 26, and the station
would have started without knowing that it had lost any.

**Cause.** SQLite takes the first frame with a wrong checksum for the log's end, and the recorded end of the chain goes back with it.

**Fix.** `log/wal.py` checks the frames. A write begins only after the one before is synced. So if a sound frame goes on from a commit at or after the first bad
frame, that is damage, and not a write that was cut off. `verify` and `backup` then refuse. A station [rebuilds](../rebuilding-a-store.md) its store with the
records beyond the damage, and says that it has lost data.

**Cost.** Each opening of a store reads its write-ahead log once more, which is usually up to 16 MB. Damage within the very last write cannot be told from a power
cut, so that disk is still an old one by one write.

**Tests.** `test_damage_in_the_write_ahead_log_is_found_and_what_follows_it_is_kept`, `test_a_last_write_that_was_cut_off_is_no_damage` and
`test_what_is_left_of_an_earlier_write_ahead_log_is_no_damage`.
