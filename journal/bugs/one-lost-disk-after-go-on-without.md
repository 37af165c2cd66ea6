# After `go-on-without`, one lost disk lost saved rounds

**Found by** a model testing the operator's tools, on real processes.

**How it showed.** c was left out, b died, and an operator let a and c go on. Then a lost its disk while c was off, and b came back. `replace-station a` said
"No saved round is lost", and a and b saved other rounds under 21 of 43 numbers that had been served.

**The cause.** A station that starts asks the voters of the last membership that it can learn. b's said that c had no vote. But the operator's word had given c a vote
without b's knowing. The tool had its own copy of that rule, with the same hole. A second form needed no tool: c loses the disk on which it had saved with a, and an operator
then lets b go on with the empty c, which was allowed because a station that is left out "holds nothing of its own".

**The fix.** Once a voter has lost data or is gone, every member counts: it must answer, and if it has lost data too, that is a second loss. The tool asks the replica
(`log/prospect.py`). [The design](../stations-that-are-left-out.md) has the options and the cost.

**Why no check found it.** The explorer counted the station that was called gone as a lost disk, and so tried no further loss. It now tries empty disks and backups then,
and holds each "nothing is lost" of the tool against the truth. With the fix taken back it fails after nine events.

**Tests.** `test_a_lost_disk_beside_the_station_that_was_called_gone_loses_nothing`, `test_a_second_order_cannot_recall_a_station_that_has_lost_what_the_first_let_it_save`
and `test_the_explorer_finds_a_tool_that_wrongly_says_that_nothing_is_lost`.
