# A record of the repeated hour dated a short file an hour early

**Found by** a model testing the readers, as a lead.

**How it showed.** In a file of a few slow records, the first lay in the repeated autumn hour. Its earlier meaning became the time of round 0.

**Cause.** Such a record was refused only if its two meanings fell in different rounds, but the rounds had been laid through one of them.
Besides, a gap within a quarter of the usual one counted as usual, which hides the hour where records are four hours apart. A single gap was its own measure.

**Fix and cost.** If the first or last record is such a one and lies on the grid, most of the others, and at least two, must keep to that grid too. Otherwise it is refused.
A gap may be off by half an hour at most, and a single one of that length or more shows nothing.

**Test.** `test_a_record_of_the_repeated_hour_does_not_date_a_short_slow_file_by_a_guess`.
