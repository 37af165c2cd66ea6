# A lone station pages open alarms again, under ids that never end

**Found by** a model testing the stations.

**How it shows.** A station is down while the others raise `outlier-25-17`. They die, and it starts. It sends `unsaved_raised` for
`outlier-25-38`, which is never `raised` or `cleared`. fa658dd does the same. Since 53c25b6 it also happens under a borrowed revision.

**Cause.** An id holds the round in which its alarm rose. The station goes on from its own log, which ends before that round.

**Open.** Its disk and the gateways' reports are the same whether the missed rounds were saved or never judged. Holding back the
alarms that show from its first round on would silence a crack that opened while all stations were down. A later delivery could take
such an id back. That was built, as a new kind of change for each id that the log lacks, and not kept. The log also lacks the id of a real crack
whose rounds were saved as `refused`, and that page would have been closed too.

**Test.** `test_a_station_that_missed_an_alarm_s_rise_tells_of_it_under_no_id_that_is_never_raised`, a known issue.

**Closed in 0.4.0.** A station now keeps what it has paged, and [tells the log](../saved-events.md), which raises that id or records it as another name. See `test_an_id_that_was_paged_by_a_station_that_missed_the_rise_becomes_another_name_of_the_alarm`.
