# A slow logger that delivered late never raised an alarm

**Found by** a model testing the paging.

**How it showed.** Six late records, twelve rounds apart, listed a hanger at 17 d.

**Cause.** A run of late verdicts began anew after a gap of `off_rounds`.

**Fix.** Rounds and late verdicts share [one count](../late-alarms.md). An unknown instant changes no count.

**Test.** `test_three_late_listings_with_no_sound_reading_between_them_raise_an_alarm`.
