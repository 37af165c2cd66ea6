# Hosts with different values of `first_round` were judged together

**Found by** a model checking that [the stations' placing of downloads](next-download-skipped-without-up.md) was undone.

**How it showed.** One of two hosts had another `first_round` in its cluster file, and played 21 records ahead of the other.
`complete` rounds listed false `certain` outliers, and raised alarms.

**Cause.** A station compared `first_round` only as part of how the readings are dated. So it compared nothing if they had no
dates, or if it lacked the file.

**Fix and cost.** The greeting covers `first_round`, so processes that differ in it refuse each other. To change it, restart them all.

**Test.** `test_a_peer_with_another_first_round_is_refused`. No attempt failed.
