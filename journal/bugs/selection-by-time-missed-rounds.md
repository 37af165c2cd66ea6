# Selecting by time gave other rounds where time had gone back

**Found by.** A model testing the stations.

**How it showed.** After a fast run went on in real time, `export --from --to` wrote old rounds in place of the
newest, with exit code 0, and `/api/events?since=` lacked an alarm.

**Cause.** Both bisected the rounds by time, and times need not rise.

**Fix.** `api/periods.py` reads every round's time once, and keeps the bounds of each block. A selection may now have
gaps. The first one by time reads the whole log: once for each start of a station, and each time for a folder.

That made one damaged round stop every selection by time. Such a round is now taken to lie between its sound neighbours,
and stops only a period that reaches them. [Where their times go back](damaged-round-stopped-every-selection-by-time.md), the index knows its time.

**Test.** `tests/web/test_periods.py`.
