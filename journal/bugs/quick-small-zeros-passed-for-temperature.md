# Small new zeros in quick succession passed for temperature

**Found by** a model testing the stations.

**How it showed.** A gauge was 4 d low. Revisions two rounds apart each lowered all others by d/2, and its alarm cleared.

**Cause.** Each revision by itself left the crowds in place, so their whole move was added to home's shift.

**Fix and cost.** The crowds are drawn anew once the revisions since they were drawn, taken together, have moved more than k sensors by over d/2.
Temperature that no neighbour has told since then is lost, as at any large revision.

**Test.** `test_small_zeros_in_quick_succession_do_not_pass_for_temperature`, in `tests/alarms/test_many_revisions.py`. No attempt failed.
