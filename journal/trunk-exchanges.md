# The trunk's exchanges against their roofline

Figures are from single quick runs, as in [the entry on frequencies](link-frequencies.md), unless a test's name is given. They are µC a round for a mean node of the trunk.
The worst-off sensors spend about a third of a day there.

## The problem
On one arm of `traffic`, with no Wi-Fi, a node of the trunk paid 1,273, and 713 of that for reports and calls.

| term | then | now | with ideal frames |
|---|---|---|---|
| A report of 275 bytes, in and out | 336 | 336 | 336 |
| Its first frame's acknowledgement | 36 | 0 to 9 | 0 |
| Its tally | 48 | 48 | 0 |
| The final call, with its acknowledgement | 83 | 83 | 47 |
| The receivers' stays, two slots for each message | 88 | 88 | 0 |
| Questions, plans, retries and waiting | 122 | about 100 | about 50 |

So the exchanges could lose two fifths at most, which is 90 µC of the 20 worst. [The summaries](shorter-summaries.md) are near their entropy.

## What was built
| change | by itself |
|---|---|
| At an appointment, a message of up to eight frames is one run, and only its tally answers it | 36 a report, by the ruler's prices. A storm's coverage is 0.971 with it and 0.965 without, on four seeds |
| A hop that is new, or was silent for seven starts, backs off as under fades | A dead hop costs its sender under half of the frames. A storm's coverage is 0.971 with it and without |
| The gateway awaits a call's answers longer, by twice what the standing pass was late | See below, with the rule before |
| An escort that has served listens at every step in the next round | In the same test, no round of the first 29 lacked a branch, where two had |
| An escort gives a wake up when it would itself fall asleep | Not scored. One that met nobody was sent 40 times, at 45 µC each |
| An eager trunk listens only in the calm sweeps of the fallback | Up to 88 on `hot`, by arithmetic |

To test the second and third, a hop of `hot`'s trunk was cut in every fifth round, for five rounds. That is 40 times the usual rate.

| 61 rounds | `incomplete` | coverage | calls, with their waiting | the 20 worst |
|---|---|---|---|---|
| Without those two | 3 | 0.943 | 2,072 | 5,478 |
| With them | 0 | 0.987 | 1,079 | 4,447 |

The added patience first applied to every call. A standing pass that has waited for a dead aggregator is late too, so the call that looked for that one waited until the deadline,
and its whole mesh missed the verdict. It now applies only to a call for those that have reported.

## Two bugs that the traces showed
- **An exchange could last for the rest of the round.** A receiver without room dropped a long message's fragments and then took further ones, so each tally seemed to show progress.
  One such exchange took 1,844 slots, and the receiver never sent its own report. With a very low threshold a bridge covered seven sensors. Progress now means a tally that lacks fewer than any before.
- **A call was timed without the plan that it carried.** The gateway also gave up with 120 slots to spare, as it reckoned those for queries that it did not send.
  `test_hundreds_of_pins_cost_a_mesh_of_100_hops_no_reading` had an `incomplete` round on 6 of 10 seeds before the other changes, on 9 after them, and now on none.

## What lost
| design | what happened |
|---|---|
| [A stay of one slot at an appointment](patches/stay-one-slot.patch) | It saves 44. But two losses in a row leave a sender stuck with a message that has arrived, which I estimate to cost the mesh 20,000. So it pays only on links that lose under 3%. Played without Wi-Fi, the 20 worst paid 766, against 768 |
| [Slow beats for a message that is overdue, where links fade](patches/slow-beats-under-fades.patch) | 2,114 against 2,143 on one schedule. Each slow hop makes the message later for all above it, which takes most of the gain |
| No final call, but a few listens in case a question comes | Not built. A question that a detour has delayed by 300 slots must still find the trunk awake. That takes five listens, or 110, where the call and its waiting take 170 |
| A final call without a stay | Not built. It saves 38, but only if it has no news, links do not fade, and the hop has just worked |
| The first call at one fixed time | Not built. It saves about 30 of waiting, and takes 110 to 275 slots from every round that needs a call |
| An acknowledgement of a run's last frame, in place of the tally | Not built. It saves 12, and wastes a frame in each run that loses one |

## A wrong guess: backing off on an installer's schedule
On a wrong survey, a late call sometimes [loses a branch](lost-branches.md#what-is-left). The suspect was that senders back off there, though many links are poor and not dead.

| on an installer's schedule | seeds of 20 on which a late call loses a branch | coverage under fades, 16 seeds | sensors lost in round 0 with half of the links dead, 24 seeds |
|---|---|---|---|
| Always backing off, as before | 3 | 0.989 | 12 |
| Only on a hop that was silent through an earlier message | | 0.983 | 26 |
| On such a hop, and on a new one | 4 | 0.981 | 13 |

So the rule stays. In the two cases that I traced, the call left after slot 2,300, once another gateway's pass had ended. The standing pass on that trunk had been 480 and 740 slots late,
so no way of retrying would have fitted. The same 20 seeds had no such case before the appointments, but twelve others had two then, and have one now.
The cure would be to mend the installed trunk sooner.

## What is left
- On `hot` a node of the trunk pays about 820 for the standing pass and 1,100 for calls. Over half of the first is the summaries' frames.
- Under fades it pays about 1,080 for reports, calls and detours, against 650 on a calm day, and an escort 520. Half of all breaks lose only acknowledgements, and still cost a copy by a detour.
- The rules mend a dead hop after about ten rounds. Each pass meanwhile takes 100 to 400 slots more, which can leave no time for a second call.
