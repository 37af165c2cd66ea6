# Slow clients lost their answers or swelled a station, and too many flooded its log

**Found by.** A model testing the clients.

**How it showed.** Over HTTPS every download was cut after 30 s. 150 clients that did not read a page took a station
from 93 to 1,380 MiB. At its limit on open files it logged up to 437,000 lines in 20 s, and could not open its store.

**Cause.** Each answer was handed to the transport whole. TLS passes that on without asking the writer to pause, so the
connection seemed idle and was aborted, and each client had a private copy. Nothing kept clients below the limit on
files, and asyncio logs each of 4,096 tries to accept.

**Fix.** Answers go out in pieces of 64 KiB, and an idle connection is closed gracefully, with 5 minutes for what is
unsent. Unread pages share 128 MiB, beyond which pages are short; answering 503 instead would have let slow clients hold
others up. The station accepts clients itself, up to three quarters of its files. The Python client repeats a request
once if its connection was closed under it.

**Test.** `tests/web/test_slow_clients.py`.
