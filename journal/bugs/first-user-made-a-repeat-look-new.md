# After the first user, a repeat was told that nothing was saved

**Found by** a model testing the stations.

**How it showed.** Works were planned with the cluster's token, and a user was added. The same request then got 422, though the works were in force.

**Cause.** From the first user on, the cluster's token signs otherwise, and the signed names were compared.

**Fix.** A request is signed only as it is saved. A repeat matches any name under which it could have been saved.

**Cost.** None.

**Test.** `test_every_request_is_saved_once_however_late_it_is_repeated`.

**Attempts that failed.** None.
