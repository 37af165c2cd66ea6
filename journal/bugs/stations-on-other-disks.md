# Stations on copies, snapshots and late disks

Found by models testing the recovery of stations. The tests are in tests/log/test_other_disks.py.

| how it showed | cause | fix and cost |
|---|---|---|
| After `--accept-loss`, a survivor that had caught up meanwhile exited as replaced, and saving stopped | It took its new number only while it had lost data | The number spares the very disk that answered the command. Two more fields in `disks` |
| A station on a copy of another's folder never finished its start; one on a snapshot voted beside its old machine, and the log forked | Only a start with lost data made a claim | Every start makes one. That costs one more exchange of beats, and a sync at each peer |
| Stations with full disks forgot a claim, and the log forked | They confirmed it from memory | Of three stations, one that starts first needs an answer from one that can write. At first only one with lost data did, and a snapshot still forked the log. It answers 503 while both other disks are full, when nothing can be saved anyway |
| A sound disk that was mounted under its station was marked as lost | It was compared with a mere copy, which had never voted | It is compared with the last state that could vote |
| `backup` hung beside a station that had started on a full disk | SQLite's copy waits for a lock without limit | It reads first, and so refuses after 5 s. That station now takes no lock |
| After a rebuild from a backup, an old disk served other rounds. One with a higher number made the present stations exit | The backup knew nothing of later replacements, so their numbers were given out again | Each replacement adds a random mark to a list, and disks whose lists have parted ignore each other. Neither exits, as only a clock could say which is the later. 11 to 15 B in each beat for each replacement |
| A backup with rounds whose loss had been accepted served them, and the sound pair refused every round up to its end | A longer log was believed before it was compared | The list of replacements holds the size of the log that was kept, and a longer backup that lacks that entry is ignored. For losses that an earlier release accepted, a station that catches up looks for the peers' last digests in its own log, and a backup's rounds count only once they are copied |
