# A station that was cut off gave old answers as if they were current

**Found by** models testing the HTTP interface and the clients.

**How it showed.** It listed old alarms and works, and no snapshots or histories. `export --last` wrote an alarm in a state that it had left, and `Results.late` lacked saved verdicts. Revisions and the timeline never caught up.

**Cause.** Each route and each reader had to remember to catch up.

**Fix.** Every route catches up unless it is listed as not needing to. If it cannot, its answer is marked as stale, and an empty page of snapshots, histories or the timeline gets 503. `Results` refuses such an answer, and `Remote` warns of it. See [the design](../http-guards.md).
A station on an old disk can still list saved rounds as pending, which [no station can know](old-disk-and-restarted-hosts.md).

**Cost.** Such a request waits for one exchange between stations, or for 2 s at a station that has not yet noticed that it is cut off.

**Test.** `test_a_cut_off_station_answers_as_the_others_do_or_says_that_it_may_not`, for every route, and `test_results_refuse_a_cut_off_station_and_an_operators_commands_warn`.

**Attempts that failed.** None.
