# `watch` printed a URL with its login

**Found by** a model testing the HTTP interface.

**How it showed.** A warning or an error about a station showed the password in its URL.

**Cause.** The messages held the URL as it was given.

**Fix.** They leave the login out.

**Cost.** None.

**Test.** `test_no_message_shows_the_login_in_a_stations_url`.

**Attempts that failed.** None.
