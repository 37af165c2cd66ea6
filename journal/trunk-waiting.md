# What the trunk's waiting and its escorts could save

The worst-off sensors spend a third of their day on the trunk. This entry takes their ledger, tries three redesigns, and keeps four small rules. **The redesigns lost.**

*Scored* runs are short runs of 6,000 sensors on seed 5101, one each, with every verdict checked. Their cells are coverage, share of raw, the 20 worst's µC, and rounds that were not exact.
About 80 µC is noise, and one lost arm moves coverage by 0.001. *Quick* runs are from a script outside the project. It plays one measured schedule on the same sites,
mostly with free cells and without the fallback or mends, and checks no verdict. Their figures are µC a round for a mean node.

## The ledger against the roofline
These are the 20 worst within one shift, rounds 120 to 239 of 2c98d2ff.

| µC a round | `traffic` | `hot` | `steel-fades` | what bounds it |
|---|---|---|---|---|
| The standing pass's frames, tallies and stays | 408 | 1,070 | 477 | 1.15 for each byte, and 92 for each report. [The summaries](shorter-summaries.md) are near their entropy |
| Waiting for reports | 15 | 128 | 184 | 3.1 for each slot of lateness, at every node above a break |
| Calls and answers | 235 | 999 | 161 | The final call is 130, and plans about 45. On `hot` a question and its answer take about 550 |
| Waiting for calls | 28 | 178 | 93 | The gateway awaits the fallback |
| Detours and watches | 17 | 66 | 350 | 22 for each watch |
| All of these | 703 | 2,441 | 1,265 | |
| Their whole charge | 1,490 | 2,849 | 2,833 | |

Of the 462 bytes that reached the gateway by the trunk in a round of `traffic`, 377 were summaries, 21 labels, 19 stray values and the rest notes.

With ideal exchanges `traffic`'s column would be about 410: the bytes, and a final call of one bare frame. Over a day that is 100 µC of 1,000, where 8.5 years need 200.
On `hot` the bytes alone are over 1,200, which is 400 over a day. Under fades the cells, the backups and the fallback cost more than everything here.

| cheaper exchange, by arithmetic | saves | why it was not built |
|---|---|---|
| No final call, but six listens in case a question comes | 33 | With four listens, one question in twenty would not get through |
| A final call without a stay, and a few tries | 15 to 30 | A relay can be busy in the fallback for 300 slots, and a branch that misses the call spends 4,000 each |
| A final call that is broadcast twice | 60 | Two losses in a row cost the branch below about 80 on average |
| No tally, but a complaint if something is lacking | 40 | A sender would never learn that its hop is dead |
| A second tally in place of the stay | 22 | Needless copies cost the escorts about as much |
| A plan as its difference from the last | 20 | Its guesses change with nearly every plan, and a node without the last could not read it |

## Waiting fades out: lost
A fade of 3 s is half over when a message meets it, and a detour takes about as long. The round has 10 s to spare. So senders backed off, receivers listened on every third beat,
escorts had 8 watches in place of 25, and a final call without news woke nobody. [The patch](patches/waiting-fades-out.patch), for 6c0bca74, also holds three of the rules that were kept.

| | before | waiting out |
|---|---|---|
| Quick, `steel-fades`: an escort, and a node of the trunk | 440, 767 | 134, 695, with 6 watches |
| Quick, with losses as in heavy rain: rounds of 100 that lack a branch | 1 | 10 |
| Scored, `steel-fades` | .9998, 19.4%, 2,052, 0 | .9982, 18.6%, 1,969, 1 |
| Scored, `rough` | .9982, 22.2%, 2,524, 0 | .9880, 22.4%, 2,695, 2 |

My first quick runs had too few breaks. In rain a pass meets six, their delays add up, and the arm misses the verdict. Slow beats also make a late message later at each hop:
they alone took the mean lateness from 271 slots to 399. More watches for late reports did not help. The gain was small even when dry, as most of the 20 worst are on the trunk, and not escorts.

## Watches that follow trouble: not shown to be safe
[In this design](patches/keen-escorts.patch) an escort has 8 watches, and three times as many for three rounds after it was woken. With a memory of twelve rounds they were nearly always keen, and saved only 68.
With three, a quick escort paid 269 in place of 440, and heavy rain lost no more than before.

## Not awaiting a child that is being moved: not shown to be safe
A hop of the trunk dies about every 45 rounds. During its mend the old and the new parent each await the child in vain for three rounds, at 1,200 µC a round for every node above.
[The patch](patches/moving-children.patch) names such children in the role, and awaits them for five beats unless they reported there last. On a strip that ended all five waits of 570 slots.

It was scored together with the keen escorts, whose patch holds all that was scored, for 8dd620c0.

| | before | with both |
|---|---|---|
| `steel-fades` | .9998, 19.4%, 2,052, 0 | .9990, 19.6%, 2,035, 0 |
| `rough` | .9982, 22.2%, 2,524, 0 | .9952, 21.3%, 2,232, 1 |
| `hot` | .9948, 17.1%, 1,411, 4 | .9962, 17.1%, 1,535, 2 |
| `storms-2` | .9878, 17.3%, 1,824, 0 | .9815, 17.3%, 1,746, 1 |
| `traffic`, against nearly the same parent | .9998, 14.3%, 1,157, 0 | .9999, 14.0%, 1,140, 0 |

All but `traffic` lost whole arms, in rain or behind a deputy. I did not trace those rounds. My suspect is the moved child: where reports are always late, one that is awaited briefly never gets through again.
The scored form had no guard against that, and the patch has one that was not scored. The cure would be for such a child to say on time that more will come, as it does on a deputy's trunk.

## What was kept
| rule | by itself |
|---|---|
| **A hop keeps its old detours until its sender has been moved.** The gateway took the escorts' watches away as it issued the mend, which can take 17 rounds to arrive | Both spells of `incomplete` rounds on `hot` at 2c98d2ff, nine rounds in all, came while such a mend was on its way. I traced the first |
| **An aggregator with long summaries drops its own earlier answers before its children's.** It dropped both, and with them the sign that it had lost a branch, so the gateway needed one more call | Quick, `hot`, with each of nine aggregators dying between two passes: six `incomplete` rounds before, and none now. Two of the nine still lose their whole branch |
| **The trunk listens early only if three rounds in four lack nobody by then.** Each other round took a call that only put the next off | Quick, `hot`, with real cells: the calls' frames and stays fell from 557 to 428, and the fallback rose by 66. Two verdicts in five come 4 s later |
| **While the gateway awaits the fallback's last sweeps, the trunk awaits its call on slow beats,** and on all of them again after that | The same runs: waiting for calls fell from 185 to 95. Slow beats without that end raised it to 270, as the call then fell further behind at each hop |

With the first, third and fourth, and with slow beats for reports, scored `hot` went from .9948, 17.1%, 1,411, 4 to .9973, 17.3%, 1,379, 2, and `traffic` gave .9998, 13.8%, 1,193, 0.

The four rules as they are were scored together with the better census, which has a part in these figures. `hot` gave .9996, 16.2%, 1,395, 0, and `storms-2` .9875, 16.3%, 1,705, 2.
So they mend `hot`'s lost verdicts as far as one run can show, and any gain in life is within the noise.

## What is left
- Detours that skip a dead aggregator often lie on poor links. In the quick run 12 of 28 deaths between two passes cost the whole branch that round's readings. By arithmetic such a death comes about once a day.
- A mend can take 10 to 20 rounds to reach its sender, behind the mends of all its escorts.
- A chain whose links lose 40% still covers under 0.9 on three seeds of six, where 2c98d2ff did on four. The means are 0.91 and 0.85, with all other changes to the mesh.
- A gateway's neighbour can carry both arms, and then pays for twice the bytes.
