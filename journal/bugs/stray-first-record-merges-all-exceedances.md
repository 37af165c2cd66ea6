# A stray first record merged all exceedances

**Found by** a model testing the feed.

**How it showed.** After a bench record from 30 days earlier, every overload of the next 300 days joined the first.

**Cause.** The only step so far was taken for the length of a round.

**Fix and cost.** A step is the time for each tick, and it takes three of them to lengthen the pause. So the first three rounds of played hourly records have the pause of `round_seconds`.

**Test.** `test_stray_first_records_do_not_stretch_the_pause`.
