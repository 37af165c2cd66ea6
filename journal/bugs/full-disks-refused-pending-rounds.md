# Rounds judged on full disks were refused if that disk was freed last

**Found by.** A model testing the stations.

**How it showed.** With all disks full one station judged 32 rounds in memory. The other two were freed first, and
saved 23 of them as `refused`.

**Cause.** A station that could not write made no offer, and its frontier did not count.

**Fix.** It offers its pending rounds, stored or not, and the pair saves them while its disk is still full. No cost.

**Test.** `test_a_station_whose_disk_stays_full_hands_over_its_verdicts` in `tests/log/test_pending_rounds.py`.
