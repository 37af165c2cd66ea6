# The last letters lag after a storm

**Open.** The change that moved the failing seeds is known. The cause of the lag is not, and no fix worked.

**Found by** `test_the_post_regains_its_pace_after_a_storm`, which is expected to fail on the seeds that it lists. A model studied it after [the redesign](../lasting-losses.md).

**How it showed.** Sixteen rounds after a storm, 10 or more of 1,000 letters are still out on 9 of the test's 16 seeds. Before the redesign they were on 4.

**Which change it was.** [The new order of mends](half-a-mend-cut-the-trunk.md), on both seeds that were compared. With only `mesh/gateway/mends.py` put back, seeds 3 and 12 give
the earlier code's count of unreached sensors in every round from 9 on. They end with 6 and 2, where the new code ends with 23 and 24.

It is not shown that the new order is worse in general. These are the sensors still unreached at the end, on fresh seeds.

| | 100 | 101 | 102 | 103 | 104 | 105 | 106 | 107 | 108 | 109 | 110 | 111 | seeds that fail |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| The earlier mends | 2 | 44 | 8 | 77 | 3 | 1 | 36 | 9 | 1 | 26 | 7 | 6 | 4 of 12 |
| The new mends | 30 | 8 | 15 | 14 | 9 | 18 | 8 | 12 | 2 | 35 | 7 | 5 | 6 of 12 |

The new order fails somewhat more often, but its mean is lower (14 against 18), and the earlier one has the worst cases. So few seeds cannot tell that from chance.
Both break the test's guard of 30, which it checks on seed 0 alone.

**What is known of the lag.** In traces of the last rounds of seeds 3 and 12, the gateway hears every sensor, and sends nearly every letter that is due. The others wait out the five rounds
before a letter is sent again. So letters are lost or held on their way down. Where that happens was not traced. Without a storm, seed 3 is below 10 after ten rounds.

**What failed.** Each was tried on the new code.

| change | result |
|---|---|
| Send a letter again after 3 rounds in place of 5 | 6 of 10 seeds fail, three of them with 41 to 73 left |
| Send it again after 2 rounds, once at most 120 are left | 5 of 8 seeds fail, which all failed before |
| Hold a schedule's routes back until no letter is left | Seeds 3 and 12 still fail, with 14 and 24 |
| Put no tolls on links that were reported as blocked | 3 of 4 seeds fail, which all failed before |

A change moves the count of a single seed by tens in either direction. So the next fix should be judged on some dozens of fresh seeds.
