# A wildcard dropped a whole device

**Found by** a model testing the latest fixes to the feed.

**How it showed.** `ignore = ["b*"]` was meant for `battery`, and dropped every uplink of `bridge-node`, whose other keys were sensors.

**Cause.** [An earlier fix](only-and-ignore-held-what-they-ruled-out.md) asked `ignore` about the device's name before any key.

**Fix.** Without a `value_column`, only its exact name passes a whole device over.

**Test.** `test_a_wildcard_for_keys_passes_over_no_device_whose_keys_are_sensors`.
