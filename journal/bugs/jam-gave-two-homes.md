# A traffic jam gave every saved gauge under it two homes

**Found by** a model testing the fix for [two possible homes](old-damage-taken-for-home.md), with which it came.

**How it showed.** A jam loaded half the deck by 2.25 d for five rounds. An hour later one of those gauges spiked, and returned. It was raised again, and needed a reset.

**Cause.** Any stay of over 3 rounds away from the anchor counted, whatever the neighbours did.

**Fix and cost.** It counts only if the sensor is 2 d out of step with most of its saved neighbours, while it is away or as it returns. Where none of their values
was saved, a jam still cannot be told from a move of its own.

**Test.** `test_a_long_move_that_its_neighbours_share_leaves_one_home_if_they_return_too`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
