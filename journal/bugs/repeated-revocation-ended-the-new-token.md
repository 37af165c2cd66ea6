# Repeated changes of users were saved twice

**Found by** a model testing the HTTP interface.

**How it showed.** A revocation that was repeated with its `Idempotency-Key` ended the token that the user had been given since. An addition that was repeated after a change of the cluster's token brought a revoked user back.

**Cause.** A revocation ignored its key. An addition knew its repeat only by the token that it would make.

**Fix.** Each list of users records the request that made it. A revocation is saved even if it changes nothing. The new fields come last, so version 0.4.0 reads past them.

**Cost.** A repeated addition under another token gets 409, since its token cannot be made again.

**Test.** `test_every_request_is_saved_once_however_late_it_is_repeated`, and two tests of repeats in `tests/web/test_users.py`.

**Attempts that failed.** None.
