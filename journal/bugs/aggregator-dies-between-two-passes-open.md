# An aggregator that dies between two passes can leave the round `incomplete` (open)

**Found by** `test_a_round_of_many_doubts_is_exact_though_the_spines_end_dies_after_its_report`, which is still expected to fail. A model traced it.

**Cause.** A call asks only the new query, so its answer is of use only if the same sensors give it. In the test the call leaves in slot 1,770, and a pass takes 409 slots.
No third pass would fit after the usual wait for detours, so the second gets all the time that is left. It lacks the dead cluster, and the two answers are of different readings.

**Attempts that failed.** Each seed has two deaths on a strip of 700: at the trunk's end, and further up.

| attempt | `incomplete` rounds, before and after | cost |
|---|---|---|
| The gateway stops waiting while a third pass still fits, and asks all again | 4 and 4 of 6 | Three more rounds lacked a whole branch of about 330 |
| The call itself allows so little time that a third pass fits | 4 and 4 of 6 | The same |
| A call after which no other would fit asks every query again | 8 and 2 of 12 | See below |

The last one must be paid before any death is known. It adds 3% to the bytes of this site's rounds without a fault. On a strip of 1,500 with `top = 300`, it adds 39 and 40% on two seeds,
and the worst-off radio spends 23 and 42% more. There it also made two more rounds of the census `incomplete`. That is worse than one lost verdict for a death, so it was not kept.
