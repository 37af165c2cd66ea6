# An IPv6 entry in NO_PROXY stopped every delivery

**Found by** a model testing the clients.

**How it showed.** With `NO_PROXY=fd00::/8` or `[::1]`, the webhook failed with `InvalidURL` for good, and the commands ended in a traceback.

**Cause.** httpx turns each entry into a URL as it makes a client, and fails on these.

**Fix.** `net/outbound.py` chooses the proxy with the standard library. An entry such as `https://host`, which only httpx reads, no
longer exempts a host; `host` does.

**Test.** `test_the_proxy_is_used_whatever_else_is_exempt_from_it`. No attempt failed.
