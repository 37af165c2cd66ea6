# Why the trunk lost whole branches, and what a pass costs

`steel` and its lorries lost a branch of 900 to 3,700 sensors, or the verdict, in 3 to 17 rounds a day, and `storms` had fallen from 0.957 to 0.869.
[The entry before](planned-lost-readings.md) left both untraced.

A script outside the project played 6,000 sensors in one process, and kept every try at every trunk message of each bad round. It could also cut a trunk
link or reboot an aggregator at a random moment of every tenth round. It counts every powered sensor as reachable and checks no verdict. Runs are single,
and any change reshuffles the schedules, so a tenth of the charge is noise. Seeds are 5521, and 5523 for `traffic`.

## The causes
The guess was failing links and reboots, as there are about 20 a day on the trunk. The traces showed others first.

| cause | the trace | the rule now |
|---|---|---|
| Notes rode in front of the summaries. Every 120 rounds all sensors with a poor seat report at once, and a census does the same. The bad rounds 945, 1185, 2815 and 2935 are 120 and 240 apart | Messages of 35 frames in place of 4, at every hop. The pass split, and its larger part was still on its way when the nodes above stopped listening | Notes of over 400 bytes follow the report. A node that has been told that more will come waits for it |
| The gateway called along its own model of the trunk, which it inferred from the receipts of mends | `storms`, rounds 35 to 55: reports came in by two new relays, while every call went out on the dead link. Ten verdicts in a row were `incomplete` | A call retraces the reports: each node passes it to those that handed it one |
| A sender needed an acknowledgement of every fragment | One lost last acknowledgement meant seven more tries, a copy by the fallback, a call along that copy's way, and a *break* that switched detours on | One tally for a run of fragments |
| An heir was named after three rounds | Most missing aggregators are rebooting. A hub's members cannot reach each other, so its heir counted under a quarter of them, and 100 to 300 were lost in each of 25 rounds | Heirs only while over 1% are dying. Otherwise the next schedule serves |
| A rebooted aggregator had no standing plan | Its first round needed one more pass, which dear readings have no time for | The plan is in flash |
| A plan that the final call brought too late reached half of the trunk | The next round needed a pass to even that out, ended late, and did the same | Such a plan goes with the next round's first call |
| A child that was late three times was taken for dead | With 40 channels, a third of the mesh was lost from round 4 on, with no fault | A late report counts as present |
| A sensor sent a receipt for a changed route of the schedule that it already served, and dropped the route | Detours that were added just before a start had no escorts for the whole shift: 0.95 with fades on 400 sensors, and now 0.9998 | It takes the route as a mend |

Retracing removed the calls' trees, the reports' trails and the gateway's model of the trunk.

## A second way
| design | why not, or what it gave |
|---|---|
| A second parent that is another aggregator | Trunk hops are the longest good links, so a grandparent is seldom in reach. Not built |
| Escorts that pass cargo on by rank, with calls flooded among them | A shared escort would flood the whole trunk. Not built |
| **Detours that skip a node**, beside those that end at it | A reboot between two passes then costs the cluster, not the branch. They reuse the envelopes |
| Idle escorts, one listen in 168 slots | 290 µC in place of 1,100, but a call took 560 slots through four of them on lossy links |
| **Idle, but quick while a first call may be passing** | 480 µC |
| A report from beyond a child ends the wait for that child altogether | With fades the child was often alive. Now it only ends the wait to merge, and the gateway decides |
| Calls follow every copy of a report | With fades on 400 sensors where each verdict needs a call, 7 of 220 rounds were `incomplete`, against none. The causes were below |

Three faults of mine showed in those seven rounds. A standing report that came late was taken for the answer to a call, so messages now name their call.
An empty last message overtook a detoured answer, so an answer now stays in the cargo until it is acknowledged. And needless copies drew calls through the
fallback, which a trunk with detours now leaves out. That gave none in 220, and a coverage of 0.9997 against 0.9983.

## When detours are on
Mends now take them away again, once their reason has become three times rarer. At first they kept themselves on: with detours, any report whose first two
tries were lost counted as a break, and without them so did any needless copy. On `traffic` 4501 that gave 0.2 to 0.55 breaks a round for a whole shift.
Only a link that never answers counts now, or a report that came by no other way, which gives 0.01 to 0.05. Fades give about one.
A threshold of 0.4 for fades was too slow in a site's first minutes, and lost a verdict. It is 0.25, and the first rounds take the plain mean.

With fades, 1.6 reports a round took the fallback though they had arrived. Sending each receipt as its report comes made that 1.1. Then a copy and its receipt
met at one escort in each of its cells, and leaving cells out at random made it 0.7.

## Heirs
On `decay`, over rounds 20 to about 85, heirs after 3 rounds gave 0.995 and no heirs 0.979. On `steel` they did the harm above. So they stay, for when many die.

## Time for a second pass
The standing pass is in by slot 950, and the first call waited for the fallback until 1,625. Where verdicts need calls, the trunk now listens from the
standing pass's end, and is either called or told to sleep. On `hot` the verdict then comes in slot 1,560 in place of 2,080, in the rounds that lack nobody.

On `hot`, an aggregator that dies between two passes still mostly leaves the round `incomplete`: most provoked ones did. The skip works, and the second pass
brings all queries without its cluster. But 200 readings fewer open new doubts, and a third pass does not fit. That is about two rounds a day. The way out
would be for the nodes above to keep their children's standing reports, so that the first pass can already answer everything without the lost cluster.
A cheaper step would serve the commonest case. The gateway's neighbours reboot most and often count only themselves. If their one value went by name, their
death would change no summary, and no second pass would be needed. Neither is built.

One more fault of mine: the gateway held its first Answer while a late pass was still coming. The stations then planned for a slow mesh, with summaries of
9 KB. It now answers first.

## The charge of a pass
| change, by itself | gain |
|---|---|
| One tally in place of an acknowledgement for each fragment | By the meter's prices, 130 µC a hop for 6 frames and 410 for 14. On `hot` the worst-off fell from 4,228 to 3,998 µC, and the 20 worst from 3,098 to 2,942 |
| The gateway gives the price of a pass: 350 µC, and on rough links an escort's 480 too | `storms`' lorries needed a call in 0.05 of the rounds in place of 0.8, with summaries a tenth longer, and so no escorts |
| A final call only with news | Not built. Silence would have to mean "sleep", and a call runs up to 40 slots late at the far end, so the listening costs as much as the call's 160 µC |
| Beats that are timed by the child's due slot | Not built. The slack that it would remove is what absorbs a retry |

On `hot` a hub on the trunk pays 1,200 µC for the standing pass and 770 for calls. Two thirds of that is the summaries' bytes.

## Storms
At 50% loss a hop takes 25 to 50 slots, and a call with its answer takes 1,500 on a trunk of 17 hops. So a round that needs a call is lost, and one that
lacks a branch needs a call. The release before 0.4.0 likely did better on this seed because its slow rounds forced plans that decide alone. That was not traced.

Letting a sender persist on a link that had answered saved nothing: over three storms, 0.61 and 0.66 against 0.68 and 0.63. While it persists it is deaf to its own
child. The commit "Keep offering a report whose receiver has answered" has the better form.

The dead zone costs as much as the storms. It silences an aggregator together with the escorts around it, and the fallback's ways lead to the same hub.
A gateway knows no positions, so it cannot choose detours that jump such a zone.

## With all of this release's changes to the mesh
The first three rows had every verdict checked, and none was wrong. All are single runs on seed 5521.

| site | rounds | coverage | of raw | |
|---|---|---|---|---|
| `storms` | 120 to 599 | 0.944, and 0.869 before | 23%, and 30% before | |
| `decay` | all 360 | 0.993 | 16% | |
| `faults` | 120 to 599 | 0.9964 | 13% | One round was not exact, and that is not traced |
| `steel` | 240 to 1,249 | 0.99993 | 15% | No round lost a branch. Round 945 had lost 1,880 |
| `hot` | 240 to 839 | 0.9963 | 19% | Two rounds were `incomplete` |

In both of `hot`'s, a trunk link had been out for 7 and 20 rounds. Detours served it, so it was not mended, and in the one that was traced the next hop failed too.
That rule dates from when escorts were always quick and calls could not follow a mend that had arrived in part. Mending such a break is the next thing to try.
