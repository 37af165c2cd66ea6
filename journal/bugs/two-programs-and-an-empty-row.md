# Two programs on one row make no round while the other rows are empty

**Found by** a model testing the stations.

**How it shows.** Of two real gateways, both are started as row 0. One round is saved, and no more until one of them ends. The status warns that the gateway connects twice.
On a site of one gateway, every round is made.

**Cause.** The two [oust each other](refused-peer-redialled-unseen.md) several times a second. Each time the station has lost its last peer, so it again waits 3 s for the others before it judges.

**Test.** `test_two_programs_on_one_row_make_rounds_while_the_other_row_is_empty` failed.

**Attempts that failed.** None was made. Keeping the first deadline would end it, but would also judge without a gateway that is a moment behind on a flapping network.

**Fix.** Each start has a random id, and a station turns another start away while the first is alive. The wait for the other gateways also keeps its first deadline.
