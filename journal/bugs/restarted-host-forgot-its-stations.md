# A host that restarted on a wrong cluster file lost the stations

**Found by** a model reviewing [the rule for former stations](../former-stations.md).

**How it showed.** A cluster file that lists only strangers changes nothing for a running host, feed or gateway. After a restart, that process dialled only the strangers, and no rounds were made.

**Cause.** Only stations and copies wrote down whom they had talked to.

**Fix.** The memory moved to `Contacts`, which every process has. One without a log keeps the list from before an edit until it has dropped every former station, so a restart repeats that edit.
At first it kept both lists in one. It then could not tell which stations stay, and went on dialling one that had become a copy.

A model testing that on real processes restarted a host on the file of a new log, while the former stations ran on. The host began afresh for each log in turn, and neither got a round.
A process now forgets its former stations as soon as the listed ones show another log than they do.

**Cost.** A process whose folder is moved to another cluster with the same keys also dials its old stations, until it has heard both.

**Tests.** `test_a_gateway_that_restarts_on_a_file_of_strangers_still_dials_the_stations_that_it_knew`, and `test_a_restart_changes_nothing_in_which_stations_a_host_keeps`.
