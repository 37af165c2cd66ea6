# A round was served after 31.5 s, as its deadline went by lagging hosts and its verdict waited for a plan

**Found by** [the promise check on 0.3](../promise-check-0.3.md), in real time with a host paused.

**Cause.** A station stops waiting at 29.4 s, which leaves 0.6 s to save and serve. But it read that time from the hosts' simulated
slots. Whatever they lagged the wall clock was added to the deadline. The two rounds after a host is lost are the only ones that
last so long, as its neighbours repair their trees, and those repairs are also when the hosts have most to simulate.

Two runs of `python -m harness.promises.drive bridge one_host` at 91df9bd show how little is left. The machine had twice as much work as cores.
Neither run broke the promise: their slowest rounds took 29.2 s and 29.6 s. The lag is the time to serving, less `decided_after_s`.
It includes up to 1 s by which a round's `time` is rounded down, which is the same throughout a run.

| rounds | decided after | lag, first run | lag, second run, on two cores |
|---|---|---|---|
| 1 to 3, before the pause | 8.7 to 9.1 s | 0.7 to 0.8 s | 0.2 to 0.4 s |
| 4 | 28.8 and 29.2 s | 0.8 s | 0.2 s |
| 5 | 28.3 and 28.8 s | 1.5 s | 0.9 s |
| 6 and 7 | 5.1 to 5.2 s | 0.8 s | 0.2 to 0.3 s |

On a made-up clock, a host that lags by 2.1 s gives a verdict at just 31.5 s. The failed run's record was not at hand, so its own lag is
known only from the note that the next round lagged as much.

**A wrong guess** was that the neighbours still waited for the paused host. Their logs show that they gave it up 4 s after the pause, before round 4 began.

**Fix.** In real time, the last call now comes when the hosts' wall clock reaches it, if they are within 15% of a round of it.
Their radios lose those last seconds, so such a round may be `incomplete` on time where it would have been exact and late.

Hosts that are further behind keep the whole round, and the verdict is late. Otherwise a machine that is too slow for its site would give
no exact verdict at all. An earlier last call for everyone was not tried: it would cost real gateways radio time for a fault that only hosts have.

**That was not all.** To make the failure repeat, the two surviving hosts were stopped for 75 ms in every 100 during the pause.
The machine was as busy as before. Each figure is one run's slowest round.

| | served after |
|---|---|
| 91df9bd | 32.1 s |
| The last call by the wall clock | 30.4 s |
| And hosts report their wall clock as of the report, not as of the slice before | 30.1 and 29.1 s |
| And the station's copy of it does not stand still between reports | 30.2 and 30.3 s |
| And a verdict at the last call does not wait for the plan's review | 29.5 and 29.5 s |

The step in round 5 of the first table had been put down to the hosts alone, which was a second wrong guess. Timing the desk showed 0.47 s of CPU for an
`incomplete` verdict, against 0.02 s for others. After a round in doubt the planner reviews its plan at once, and the verdict waited for that.
At the last call the review now follows the verdict. Its plan then goes out a round later, and what that costs the radios was not measured.

**Tests.** `test_a_round_in_doubt_ends_on_time_though_the_hosts_lag_by_seconds` and
`test_a_verdict_at_the_last_call_does_not_wait_for_the_plan_s_review`.
