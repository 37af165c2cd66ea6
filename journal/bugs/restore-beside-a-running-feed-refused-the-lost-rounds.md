# A restore beside a running feed refused every lost round

**Found by** a model testing restores.

**How it showed.** All 306 rounds since the backup were `refused`, their records came only as late verdicts, and all sensors paged as `unreached`.

**Cause.** The station on the backup took the feed's present verdicts, for its alarms. Those were saved first, and the ticks before them as skipped.

**Fix.** The feed says for which `last_loss` it has made its verdicts, and a station that lacks that log marks them with it. Once it has caught up with a log that has had a later loss, they count as withdrawn.
The feed drops its own copies on the same news, and judges all records again in their order.

**Options that lost.** Sending such a station nothing would leave damage unpaged during a restore. A new clock would refuse no round, but the lost records would still be late.

**Cost.** A field on the wire and in pending verdicts, which 0.4.0 passes over. If the feed's folder is lost during the restore too, those records are judged only if their sources still have them.

**Test.** `test_a_verdict_that_a_station_on_a_backup_took_refuses_no_lost_round`.
