# One round of outage gave a mended, put-back hanger a standing alarm

**Found by** a model that held the promise check against the stations' rules.

**How it showed.** A hanger was put back at its old value. Eight deck gauges missed one of the next rounds, and it alarmed for good.

**Cause.** That round could not place its anchor, and the unknown home that it gave was kept.

**Fix and cost.** Until its alarm rises, each round looks anew for a home that is unknown. After an outage of `on_rounds` it still needs a reset.

**Test.** `test_a_short_outage_as_it_is_put_back_decides_nothing`, in `tests/alarms/test_many_revisions.py`. No attempt failed.
