# `tune` crashed under the new alarm rules

**Found by** CI.

**How it showed.** The last two tests of `tests/tuning/test_tune.py` failed with an `IndexError`. With
`benchmarks/alternatives/unreleased-alarms-and-planned-mesh.patch` (commit 91df9bd has it) applied to aa77a72, they fail every time, also alone. It was no race.

**Cause.** `alarms/rehearsal.py` gave the rules decisions with one channel's verdict, whatever the site's channels. The released rules
never looked a verdict up by its channel. The patch's did, and only the generated bridge has several channels among those tests.

**Fix.** The rehearsal's decisions now have a verdict for each channel, and the rules were released with that.

**Test.** Those two tests. No attempt failed.
