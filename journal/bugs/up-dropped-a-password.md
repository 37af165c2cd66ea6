# `up` dropped a password

**Found by** a model testing the latest fixes to the feed.

**How it showed.** Two addresses had one login, and only the first its password. Neither connected.

**Cause.** The last address of each login stood for all.

**Fix.** The one with a password does.

**Test.** `test_up_keeps_a_password_that_only_one_address_of_a_login_has`.
