# A deputy took the missing sensors of a far mesh for covered

**Found by** a model tracing the ring of five gateways that never ended whole.

**How it showed.** A sensor that rebooted in an adopted mesh stayed out for good, if that mesh did not border on the deputy's own. A whole such mesh without a deposit stayed out for over an hour.

**Cause.** A Finish lists the unreached sensors of the gateway's mesh and of those beside it. The gateway takes any missing sensor that is not listed to be covered by another gateway, and sends it no invites.
A deputy also serves meshes beyond its neighbours. Their sensors were listed only by luck, when their numbers continued a range that began nearer.

**Fix and cost.** The list covers every mesh that the gateway serves, and those beside them. A deputy's Finish can be longer. Nothing changes for two gateways.
On a ring of 57 sensors whose other four gateways die in round 0, the last round that lacked a sensor went from 164 to 87. [Two more causes](strays-were-given-up-halfway.md) made the rest.

**Test.** `test_a_sensor_that_reboots_beyond_the_deputys_neighbours_is_invited`.
