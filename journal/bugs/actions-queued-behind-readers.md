# An acknowledgement waited behind everyone who read the alarms

**Found by.** A model testing the clients saw a 503 twice; a model fixing the interface repeated it.

**How it showed.** With 200 clients on `/api/alarms?limit=1000`, an acknowledgement waited until they left, 39 s later.

**Cause.** Every question went into the one queue of the index's thread. An action asks several, and the taking of new
rounds waited there too.

**Fix.** Questions of GET requests reach that thread one at a time, so other work waits for one of them at most.

**Test.** `tests/web/test_slow_clients.py`.
