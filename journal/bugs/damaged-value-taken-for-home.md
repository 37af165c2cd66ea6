# A damaged value was taken for home

**Found by** a model testing the alarms.

**How it showed.** Six hangers were slack. One was mended, so five alarmed. Those mended later never cleared, and those
still slack did.

**Cause.** A sensor that became an outlier without moving had its present value for its home.

**Fix and cost.** Such a value is no evidence. The sensor belongs in its channel's only crowd, if there is one, or is
back when k of those that read like it before are.

**Test.** `test_a_place_at_which_a_hanger_was_hidden_is_not_its_home` in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
