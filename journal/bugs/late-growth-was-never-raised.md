# Damage that grew in late verdicts paged nobody

**Found by** a model testing the paging.

**How it showed.** An acknowledged outlier went from 3 d to 50 d, and its alarm stood at the old value.

**Cause.** Late verdicts were only searched for a relapse.

**Fix.** Rounds and late verdicts share [one count](../late-alarms.md).

**Cost.** Each outlier in alarm keeps up to eight times `on_rounds` listings.

**Test.** `test_damage_that_grows_in_late_verdicts_is_raised_again`.
