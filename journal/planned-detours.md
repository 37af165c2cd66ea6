# Detours that sleep

[Before](planned-trunk.md), escorts listened 22 to 43 times a round, so the gateway switched them on only when the trunk kept breaking. On `traffic` and `hot` they were on
for most of the day. About 200 escorts then spent 1,300 to 1,800 µC a round each, where ten years allow 685.

Figures are from a script outside the project, which played 6,000 sensors in one process and kept every try on the trunk. It counts every powered sensor as reachable,
leaves out 120 rounds and checks no verdict. Runs are single, on seed 7101, and 7102 for `hot`.

## Why the trunk seemed to break
The guess was poor links. The traces showed other causes first.

| cause | the trace | the rule now |
|---|---|---|
| Two late siblings sent in every beat of their parent | `traffic`, round 299: two relays collided for 50 slots, and both counted as breaks. Detours added collisions, so the rate stayed at 0.3 and the site was taken to fade | Siblings take turns. The rate is 0.03 to 0.07 |
| A sender was deaf while it retried | `storms`, round 167: each node that gave up waiting became deaf to the child whose report was 20 slots away | It listens on its beats between tries, and waits as long as the gateway does |
| A call that was held up found every node past its limit | Fourteen nodes each answered alone, and each answer crossed every hop | A late branch deals its slack out again |
| The standing plan could change in the round between a schedule's start being set and its announcement | The new trunk began with two plans, which cost a pass and with fades the verdict | The plan is frozen a round sooner |

Most of the bad rounds of `hot` and `steel-fades` fall in the hour of rain, rounds 2,080 to 2,210. A trunk has about ten links that truly lose 10 to 33%, and rain doubles that.
Once copies existed, the direct link got only one beat in eight, though it was still the best way.

## Options
| option | outcome |
|---|---|
| Escorts hear "all is well" from the trunk, and wake on silence | Not built. The trunk's nodes would pay in every round |
| A slow beat, with each escort at a phase of its own | The earlier design. A wake waits half a period at each escort |
| An escort that has been woken listens more for an hour | Not built. A few needless wakes would keep it so |
| **Watches that the planner staggers along each detour, just after a message is due** | Chosen. A wake crosses an escort in three slots |

## What it gives
The first draft and the commit before it differ in nothing else. That draft had four watches. The changes above were not scored one by one.

| site and rounds | before | first draft |
|---|---|---|
| `traffic`, 120 to 499: an escort's whole charge, µC | about 1,600 | 723 |
| `hot`, 120 to 599: the same | 1,300 | 821 |
| `storms`: `incomplete` rounds in its three storms | 12 | 4 |
| `steel-fades`, 120 to 299: `incomplete` rounds | 0 | 3 |

A later draft also had shorter summaries and other changes to the mesh.

| site and rounds | before | later draft |
|---|---|---|
| `hot` with its rain moved to rounds 110 to 240: coverage, `incomplete` rounds, share of raw | 0.878, 9, 27.9% | 0.974, 3, 22.6% |
| `steel-fades`, 120 to 259: coverage, the 20 worst's µC | 0.9998, 4,430 | 0.9999, 5,020 |

The final form also had a new planner, so these gains are not the detours' alone. Cells are coverage, `incomplete` rounds, an escort's µC and the 100 worst's.

| site and rounds | before | after |
|---|---|---|
| `traffic`, 120 to 599 | 0.9999, 0, 1,744, 1,688 | 0.9994, 0, 677, 1,136 |
| `hot`, 120 to 599 | 0.9979, 1, 1,312, 1,955 | 0.9977, 1, 904, 1,597 |
| `steel-fades`, 120 to 299 | 0.9998, 0, 2,379, 3,419 | 0.9998, 0, 2,407, 3,547 |
| `storms`, 120 to 449 | 0.929, 12, 1,588, 2,127 | 0.945, 8, 1,600, 2,224 |

## What failed
| try | what happened |
|---|---|
| Watches 126 slots apart under fades | On 400 sensors whose verdicts each need a call, 8 of 40 rounds were `incomplete`. At 42 slots, with quick beats for a late call, 3 were |
| A receipt from beyond a node ends a call | The node was mostly alive, and never answered. Offering the call on made those 3 one. A third detour and second copies made it none |
| Skip at once where that has worked before | A live parent was given up, with its cluster. A skip now waits if the receiver has been heard in the round |
| The longer wait on an installer's schedule too | With half of the links dead, reports missed the fallback. It holds only on measured links |
| No wake while a receipt is awaited | On `hot` the sender sat through the other escorts' only watch, and the verdict was lost |
| Two watches for the standing report | A report that one break had delayed missed both at the next. There are three |
| Watches for calls on every site | Four of the gateway's six neighbours on `steady` paid 110 to 220 µC. By arithmetic they save a tenth of a verdict a day where 3% need calls |
| A copy tries two in three of its receiver's beats | Two needless copies of a call jammed the child's answer. It now tries one in four |
| Telling fades by the gateway's own family | In a small family that sign stayed off for 55 rounds of fades |

## Three fault tests that broke
| test | the trace | the rule now |
|---|---|---|
| The mesh rests without its gateway | A top of the trunk took its neighbours' cargo until the last sweep, and gave the word to rest after its child had stopped listening. That branch rested 18 rounds late | A top that has given its gateway up takes no cargo |
| A cut between the trunk and the gateway | A top had its mend a round before its new parent and its escorts had theirs. Its other ways had been asleep while detours served, so it took them for dead and spent the fallback on the cut link. 210 of 400 readings were lost | No way is taken for dead while all are silent, the gateway too |
| Round 0 with half of the links dead | An aggregator answered only its first caller, by a jammed detour, and slept through the others | Off an installer's trunk it acknowledges and answers each caller |

The last is only eased. Of 16 strips, round 0 was lost on 5 before the detours slept and the planner changed, on 11 after, on 10 with the acknowledgements alone, and on 8 with the answers too.

## What is left
- A mended node can still have its new detours before their escorts have the watches. Only the fallback serves it then.
- Under fades an escort listens about 40 times for each set of watches, so it pays as much as before, and a shared one more. [A later entry](planned-fades.md) takes that up, with the rain and the storms.
- The planner takes links of 20 to 30% loss to spare a worn hub, and nothing measures a trunk link that still answers. That is the rest of the rain's cost.
- The gateway's neighbours off the trunk are nearly all escorts, which costs a calm site charge that it did not pay before.
- `traffic`'s loss is nearly all one round, in which an aggregator died two slots after it had taken its branch's report. No call was made for that branch,
  and one would have found no watches to get past the dead node.
- `hot`'s `incomplete` round had two breaks, one with a mend on its way. An escort had dropped its watches before the stuck sender had its new route.
- After storms the trunk is taken to fade, and its escorts keep the dense watches for the rest of the shift.
- A death between two passes on `hot` can still cost the verdict, and the moving dead zone is not traced.
