# Gateways that a station could not judge counted towards its rank

**Found by.** A model testing the stations.

**How it showed.** A leader that reached only a retired gateway did not give way. With all disks full, the one station
that lacked the last revision was chosen to judge. Either way every round was refused.

**Cause.** A station's rank counted every gateway whose process was connected.

**Fix.** It counts those in use whose revisions it has. A stand-in claims no term towards the others. A lone
station [borrows what it has missed](lone-station-lacked-a-revision.md).

**Test.** `tests/station/test_reach.py`.
