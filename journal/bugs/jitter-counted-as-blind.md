# A slow logger's jitter counted as a blind part

**Found by.** A model testing the clients.

**How it showed.** A logger recorded every 300 s, 15 or 16 s into a round. All its records were judged, but the report gave 96.83%.

**Cause.** Its records fell 9 to 11 rounds apart, and the report allowed exactly 10.

**Fix.** A slow record is in time if it falls into the round after that in which it was due. One that does not come is missed from the same
round as before.

**Cost.** A period that ends between those two rounds still counts the one as missed.

**Test.** `test_a_slow_record_that_falls_into_the_next_round_is_not_missed`.

**Attempts that failed.** None.
