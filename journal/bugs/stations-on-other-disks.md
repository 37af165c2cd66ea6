# Stations on copies, snapshots and late disks

Found by models testing the recovery of stations. The tests are in tests/log/test_other_disks.py.

| how it showed | cause | fix and cost |
|---|---|---|
| After `--accept-loss`, a survivor that had caught up meanwhile exited as replaced, and saving stopped | It took its new number only while it had lost data | The number spares the very disk that answered the command. Two more fields in `disks` |
| A station on a copy of another's folder never finished its start; one on a snapshot voted beside its old machine, and the log forked | Only a start with lost data made a claim | Every start makes one. That costs one more exchange of beats, and a sync at each peer |
| Stations with full disks forgot a claim, and the log forked | They confirmed it from memory | Of three stations, one with lost data first needs an answer from one that can write. It waits while both other disks are full. A snapshot does not wait, so that case is open |
| A sound disk that was mounted under its station was marked as lost | It was compared with a mere copy, which had never voted | It is compared with the last state that could vote |
| `backup` hung beside a station that had started on a full disk | SQLite's copy waits for a lock without limit | It reads first, and so refuses after 5 s. The lock remains |
