# After a restore under `up`, the lost records were refused for good

**Found by** a model testing the operator's tools.

**How it showed.** With only a backup left, the runbook asked for the hosts to stay stopped until the stations saved, but `up` starts them all. The rounds between
the backup's end and the host's checkpoint were saved as `refused`.

**Cause.** A station on a backup held the hosts back only until it heard any peer, though an empty peer cannot tell it what is lost. It then started the host at
its checkpoint, and those pending verdicts turned the gap into refusals.

**Fix.** It holds them back until it has heard a station that has not lost data. Once a loss is accepted, a host that is ahead of the log is not started until it
has heard of that loss, whereupon it goes back to the log's end. Nobody needs to stop a host.

**Cost.** Stopped hosts now also wait while the only stations within reach have all lost data. Real gateways and feeds do not.

**Tests.** `test_up_holds_its_host_back_until_a_restore_is_done`, `test_a_station_on_a_backup_stays_outdated_among_stations_that_have_lost_data_too` and
`test_hosts_that_are_ahead_of_a_restored_log_are_started_only_once_they_know_of_its_loss`.
