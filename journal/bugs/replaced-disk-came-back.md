# A disk that had been replaced was kept out only by the manual

**Found by.** A model reading the project's records.

**How it showed.** An old disk could hand over rounds whose loss had been accepted. An old machine that woke up voted
beside its replacement, under the same name.

**Cause.** Stations knew each other only by name.

**Fix.** `replace-station` numbers the new disk, and all stations store the number before that disk votes. An earlier
disk is not heard, and its station exits. So it no longer catches up by itself, but must be emptied. An empty folder
cannot be treated so, as a disk that was merely not mounted could then never be put back. In the simulation such a twin
forked the log. It now makes a weaker claim, which sends the other disk's station back to catching up. That costs a start
with lost data one more exchange of beats, and each peer a sync.

**Test.** The tests of old disks and paused stations in `tests/log/test_replacement.py`.
