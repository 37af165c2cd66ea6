# A redirect dropped the webhook's user and password

**Found by** a model testing the clients.

**How it showed.** A receiver that redirected `/hook` to an absolute `/hook/` got the second request without its login, and refused every delivery.

**Cause.** The receiver's client kept only the next request's URL.

**Fix.** It keeps that request's headers too, in which httpx leaves the login only within its origin. It costs nothing.

**Test.** `test_a_password_in_the_url_follows_a_redirect_within_its_origin_and_no_further`. No attempt failed.
