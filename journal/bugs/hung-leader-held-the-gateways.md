# A former leader with a hung disk held the gateways and the feed

**Found by** a model testing the stations.

**How it showed.** With the other two stations out of a pair, a restarted gateway obeyed only the hung one, which lacked a revision. Every round was refused, and a crack was never paged.
With two stations, a feed stopped after 80 unsaved rounds, as it does while a leader is saving.

**Cause.** The desk went by the last status of its log's thread, which could no longer resign. So its replies said for ever that it led.

**Fix.** Once that thread has hung for 5 s, the desk steps down by itself, to a rank below that of any other station. It goes on judging, since it may be the only one that the gateways reach.

**Cost.** A leader whose every write takes over 5 s asks the gateways anew in a round during which it steps down or returns.

**Test.** `tests/station/test_hung_disks.py`.

**Attempts that failed.** None.
