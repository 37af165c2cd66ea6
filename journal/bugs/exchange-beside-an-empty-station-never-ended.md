# An exchange never ended beside a station on an empty folder

**Found by** a model testing the operator's tools, on real processes.

**How it showed.** c had lost its disk and been left out. The operator exchanged b for d, and started c and d on empty folders. c could not catch up without the voter b, and b could not be dropped until c voted.
The cluster had no spare for good.

**Cause.** A station knew the address of a member that its file had lost only from its own folder. The simulation has no addresses, so it could not show this.

**Fix.** While a station talks to a former one, it tells the others its contacts, with the request for their clocks. A station takes those up if its log has a member that it lacks.

**Cost.** That message has one more field. Both stations must be upgraded, as for any change of the stations.

**Test.** `test_a_station_on_an_empty_folder_learns_from_another_of_a_member_that_its_file_lacks`.
