# A read that failed slowly ended a station

**Found by** a model reviewing the code.

**How it showed.** With reads that took 1.5 s and then gave `EIO`, a viewer's polling ended the process.

**Cause.** The request gave up on the reading of the users after 1 s. Nobody took that task's later exception, which was fatal.

**Fix.** A task is started with `background`, whose failure ends the process, or with `started`, whose failure goes only to those who await it. Lint bans the bare calls.

**Cost.** None.

**Test.** `test_a_read_of_the_users_that_fails_after_its_request_has_given_up_is_no_bug`.

**Attempts that failed.** None.
