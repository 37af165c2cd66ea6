# The promise check misjudged sensors that are put back

**Found by** a model that reviewed the checker's rule.

**How it showed.** It disputed the right alarm of a hanger with two homes, of one that alarms after over 63 rounds, and of one whose zero was converted
to a new unit. It accepted an alarm 0.75 d from home, and one after 30 rounds at home. A lost alarm passed.

**Cause.** It held one value against one earlier value, only granted alarms, and compared zeros as bare numbers.

**Fix.** Each round now tells whether the sensor is plainly back, plainly away, or either. An alarm needs `on_rounds` that are not plainly back, a
stay at home ends the case, and 63 watched rounds away demand the alarm. Zeros and earlier readings follow a conversion of the unit, in all of the
rules for alarms. The record lacks the saved values, so pins that fill the watch list would still be taken for a lost alarm.

**That fix was too loose,** as a model testing it found. It accepted a false alarm of a sensor at its old value, where the rule before had refused it:

| after | now |
|---|---|
| Any one earlier reading 2 d away, even by temperature | Only its first, or over 3 running, without its crowd, and not in a narrow only crowd |
| A tenth of the channel missing, even from the start | Only if more than k have come or gone |
| Three such rounds, however far apart | A round at home takes back half of one |
| New zeros for more than k, however slight | Only if the crowds on either side differ by over d/2 |
| A new name for its channel | It is the same channel |
| A reset | The value that was reset is its home |

**Test.** `tests/promises/test_put_back.py`.
