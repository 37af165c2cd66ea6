# On loopback, the dashboard took a wrong token in silence

**Found by.** A model testing the dashboard in a browser.

**How it showed.** A mistyped token showed only "Sign out", and a revoked one was called a viewer's.

**Cause.** A station lets anyone on its own machine read, and the page took that answer for the token's.

**Fix.** A token for which the station names nobody, and grants only reading, is shown as not accepted.

**Cost.** None.

**Test.** `test_a_token_that_is_not_accepted_is_said_to_be_so_where_anyone_may_read`.

**Attempts that failed.** None.
