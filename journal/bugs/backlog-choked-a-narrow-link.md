# A small backlog choked a link of 1 Mbit/s

**Found by** a model testing the stations.

**How it showed.** A station came back with 1,400 pending rounds, which make 0.46 MB. Each batch took twice as long as the last. After 90 s it had sent 11 MB, and half remained.

**Cause.** Five beats a second each repeat the whole offer and proposal. They queued up behind each other, so every new one arrived later than the last.

**Fix.** Beyond 32 KB, only two beats may be on their way, and a newer one replaces any that waits. The sender learns what has arrived from the answer to a
`ClockSample`, which 0.4.0 answers too, so neither the wire nor the log's rules have changed. Dropping beats from the process's own buffer would not do, as most lie in kernels and routers.
The same backlog is now saved in 17 s, for 2.8 MB.

**Cost.** A third large beat in a row waits for a round trip. A link on which a single beat takes over 1.5 s still counts as cut for that long.

**Test.** `tests/station/test_beat_window.py`.

**Attempts that failed.** None.
