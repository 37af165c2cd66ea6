# A removed station's `not_saving` never ended

**Found by** a model testing the stations, on real processes.

**How it showed.** A station that was cut off paged that it could not save, and was then exchanged for another. Its alert fired for a week, and the webhook never got `saving_again`.

**The cause.** Only a station itself ends its page, since it alone knows when its trouble is over.

**The fix.** The leader ends the pages of a station or a copy that neither the log nor its cluster file has any more. A dead member's page stays, as nobody can tell that from a station which is cut off.

**The cost.** The webhook gets `saving_again` for every station that is removed, whether it had paged or not.

**Test.** `test_the_leader_ends_the_call_of_a_station_once_that_is_removed`.
