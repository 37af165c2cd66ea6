# `watch` stayed at a station whose disk had hung

**Found by** a model testing the HTTP interface.

**How it showed.** It printed neither a round nor a warning in 60 s, while the pair went on saving.

**Cause.** The stream said `: working` for as long as a read took, and the client took that for life.

**Fix.** A station that knows its log to be stuck says `: not saving`. A client also leaves one that works for 10 s. It doubles that time at each move, so a slow cluster still gets through.

**Cost.** None.

**Test.** `test_follow_leaves_a_station_whose_disk_hangs`.

**Attempts that failed.** None.
