# `up` skipped a whole next download of quiet gauges

**Found by** a model testing [the rule for rounded files](same-file-taken-for-new.md), which caused it.

**How it showed.** The gauges' noise was well under a step, and one lorry passed in the first download. None of the next one's 60 records was played, though it had its own `start_time`.

**Cause.** To half a step, any two quiet downloads agree.

**Fix and cost.** A reading counts as a rounded one only within half of the last decimal that its column has. There is no cost.

**Test.** `test_a_next_download_of_quiet_gauges_is_not_the_last_one_rounded`. No attempt failed.
