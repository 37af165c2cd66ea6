# A gateway believed in ranks and routes that its sensors did not hold

**Found by** the fault simulation (seed 810270), a test of a moved sensor, and a model that added a gateway before an outage.

**How it showed.** Neighbours and parcels sought a sensor in slots in which it did not listen, so all behind it stayed out for hours. In
the third case, 32 of 88 sensors kept reporting to the deputy after the hand-back.

**Cause.** A receipt for a route was taken as one for the fallback, even if none had been sent. A deputy may have changed the fallback, or replaced
the coming route, and the gateway sent only what differed from its own ledger.

**Fix.** A receipt is a checksum of the route and of the fallback that the sensor holds, and one that does not match brings both again.
A gateway that takes its mesh back sends again what its deputy's deposit shows as changed. Two rules do not need the deposit: a sensor
that twice takes no parcel is sought at the time of its depth, at which it always listens, and one that another gateway keeps covering is sent its route again.

**Cost.** Receipts now differ from each other, so they no longer share a byte: one more byte for each sensor and schedule.

**Tests.** `tests/mesh/firmware/test_beliefs.py`, seed 810270, and `test_a_sensor_that_is_moved_on_poor_links_is_back_within_an_hour`.
On 24 seeds of that scene the sensor never came back on 4 before, and is back on all within 44 rounds now.
