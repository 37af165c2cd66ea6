# `watch` died behind a proxy and missed new outliers, and `export` misfiled actions

**Found by.** A model testing the clients.

**How it showed.** Behind a SOCKS proxy, `watch` ended with a traceback when a station was down. It never named the
outliers that were new in its first round. An acknowledgement made in a standstill was exported under the time of the
round before.

**Cause.** httpx lets a failed SOCKS handshake through as an error of another library, and gives it no time limit.
`watch` compared its first round with itself. `export` turned times into rounds, also for events.

**Fix.** A hook times the handshake and reports its failure as a proxy's error. `watch` fetches the last exact round
before its first. Events are exported, and reported, by their own times.

**Test.** `tests/web/test_following.py`.
