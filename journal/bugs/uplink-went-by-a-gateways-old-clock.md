# An uplink went by its gateway's wrong clock

**Found by** a model testing the feed against public reports of ChirpStack.

**How it showed.** A gateway without GPS started in 2012. Its uplinks gave late verdicts of that year, and a slack hanger behind it was only `unreached`.

**Cause.** The feed took the event's `time`. Older releases of ChirpStack 4 copy that from a gateway unchecked.

**Fix.** An uplink gets the server's `nsTime` if `time` is over 30 s from that, unless a gateway has GPS. Recent releases of ChirpStack do the same themselves.

**Cost.** If a gateway without GPS keeps uplinks through an outage, they get the time of their delivery, as they do from The Things Stack.
Always taking `nsTime` would be shorter, but would misdate those of a gateway with GPS too.

**Test.** `test_an_uplink_whose_gateway_s_clock_has_gone_back_gets_the_server_s_time`.
