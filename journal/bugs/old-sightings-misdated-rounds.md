# A station that went back to other round numbers misdated the rounds that it then led

**Found by.** A model testing the stations, on the fix for a heal with wired gateways.

**How it showed.** After such a heal and a failover, 20 rounds were saved 42 s too early.

**Cause.** Its calendar kept the sightings of the highest numbers, which were the old ones, and dropped each new one.

**Fix and cost.** A witness that sees a round begin after it saw later ones voids those. It costs nothing.

**Test.** `test_a_station_whose_round_numbers_went_back_at_a_heal_dates_by_the_new_ones`.

**Attempts that failed.** None.
