# A host that had missed a revision sifted a sensor by its old channel

**Found by** a model testing simulated hosts.

**How it showed.** A revision moved two gauges to other channels while their host had lost the stations, and still reached the gateway's host. Complete rounds then called a cracked hanger `no_reading`, and flagged a value outside its range as a certain outlier.

**Cause.** The letters came by radio, so the readings bore the new version. But a host applies each `range` itself, under the revision that it knows. Hosts that read otherwise refuse each other's frames, and they compared only the channels' ranges, not who is in which channel.

**Fix.** What they compare now includes a digest of each sensor's range, of who is a relay, and the settings of a generated bridge. The lagging host's sensors are `unreached` until it has the revision.

**What it cost.** The digest also changes when a relay, or a sensor with a range, is added. A host that misses such a revision is then not heard either, though its own readings would be right.

**What lost.** Sifting by the lane in the sensor's letter would keep those sensors covered. But a lagging host has no column for a relay that has become a gauge, so it would need the refusal too.

**Test.** `test_a_cut_off_host_is_not_heard_while_its_sensors_have_other_ranges`. The fault simulation's `--odd` seeds draw ranges, moves and a host that is cut off.
