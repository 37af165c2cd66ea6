# A cluster file that should change nothing stopped the rounds

**Found by** a model testing the stations, on real processes, in three forms.

**How it showed.**

- Stations refused a file that kept one of them. At the next pause of the network they took it, hung up on each other, and never saved again.
- Hosts and feeds took such a file at once, and left the stations. The mesh's rounds were refused for good.
- One follower's file lacked the other follower. All three said `serving`, but the leader's death stopped the saving.

**The cause.** The file decided whom a process talked to, though the log decides who the members are. Only stations checked a file, only while they had a pair,
and only for the number of voters that it kept.

**The fix.** No file is refused any more, and none can take a member away. A process adds a new station at once, and keeps a former one for as long as it may be needed.
[The design](../former-stations.md) has the options and the cost.

**Tests.** `test_a_file_that_the_log_does_not_follow_costs_no_spare`, `test_a_host_drops_a_station_only_where_the_others_can_do_without_it` and
`test_a_cluster_file_that_keeps_one_station_changes_nothing_even_after_a_restart`.
