# A feed lost or misplaced records, and its death paged nobody

**Found by** a model that had not written the feed. It followed the manual, and then played faulty loggers and a restore.

| how it showed | cause | fix |
|---|---|---|
| A killed feed sent Alertmanager nothing | Only the webhook was told of a standstill | The leader sends `OddspanNotSaving` |
| One MQTT line without commas stopped the feed at every start | It stayed in the spool, and its time was sought by position | It is named and left out |
| After a restore, rounds since the backup were `refused`, and their alarm was gone | The feed forgot a verdict once it was saved | It notes where the restored log ends, and judges the rest again |
| A record dated ahead took a true record's round | A held line was tried again by the present time | It is tried as of its first reading |
| An overload just after a clock was set back raised no alarm | A time's second value was dropped | It gives one late verdict |
| Overlapping files put autumn's first hour in the second's place, and an hourly long file lost that hour | Any step back, and only that, meant the second hour | Checksums of the first hour tell repeats from new records |
| A logger whose clock was reset kept the `unreached` alarm away | Any new record counted as a sign of life | Only one of the newest round does |
| Temperatures that came before a batch made empty rounds | They opened a round by themselves | Only a reading does |

**Tests.** `tests/feed/test_clocks.py`, `test_reading.py` and `test_processes.py`, and `tests/web/test_monitoring.py`.

**Attempts that failed.** The restored log's end was first taken from the station that the feed obeys. That failed for a feed that had been
stopped during the restore, probably as a waiting verdict had lengthened the log first. It is now noted from the first reply of any station.

**Left open.** After a clock is set back, records whose times fall between the earlier ones look like a fast logger's spare records that are read
again. To tell them apart, the spool would have to remember every record, and not only each round's nearest.
