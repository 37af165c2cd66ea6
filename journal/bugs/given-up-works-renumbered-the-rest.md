# Giving up one works renumbered all later ones

**Found by** a model testing the operator's tools.

**How it showed.** After `--accept-loss`, works 4 were listed as 3, and ending works 3 ended them.

**Cause.** The judge numbered the requests that were left, and took over only the saved alarms.

**Fix.** It takes over the saved works too, with their ids and ends.

**Test.** `test_works_keep_their_ids_when_earlier_ones_are_given_up`.
