# Two devices of one name passed for one

**Found by** a model testing the feed.

**How it showed.** Another application had a sound device H4 too. The feed took the two for one fast logger, and each round took the nearer uplink, so the slack H4 was never judged.

**Cause.** The preset left the device's EUI out.

**Fix.** `feed/devices.py` notes which device has fed each sensor, and when. Records of two that send in turn are held, and the cause names both. `ignore` takes an EUI. A device that replaces another is read at once.

**Cost.** The second device's first record is still judged, as it looks like a replacement's. The sensor is `unreached` until an operator says which is right.

**Test.** `test_two_devices_of_one_name_are_held_until_one_is_ignored`.
