# Life under fades

## The problem
Three years are a floor, and whole days on seed 7201 missed it on each site whose links fade.

| site | years | coverage | of raw | the worst off |
|---|---|---|---|---|
| `fades` | 2.2 | 0.9985 | 19.2% | The *ring*, which is the gateway's six neighbours: 2,040 to 3,130 µC a round. The seventh spent 1,660 |
| `field-fades` | 2.3 | 0.9999 | 17.5% | The ring: 1,530 to 3,030 |
| `steel-fades` | 2.4 | 0.9961 | 19.8% | Hubs: 2,830, and the hundredth still 1,970 |

Three years allow 2,283 µC, and four 1,712.

Figures are from a script outside the project, which played 6,000 sensors of that seed in one process with the ledger's accounts, and forked it for each variant. It checks no verdict,
and runs are single. In a *quick* run a new schedule is handed out for nothing every 25 or 30 rounds, and wear counts as for a whole shift. *On paper* is eight schedules of
`steel-fades` at costs fitted to a played shift. About 100 µC is noise in each. **No whole day was played for this entry.**

## The escorts
An escort had 58 watches on average, and up to 168, since each hop that it serves may need a set of its own. One message in ten is stuck, and half of those only lack an
acknowledgement. Half of all messages are on time, and nine in ten are under 130 to 180 slots late, so evenly spaced watches were mostly wasted.

These are rounds 100 to 179 of `fades`, within one shift. Rows with other watches also have newly chosen escorts, so they compare with the second.

| change | the ring's µC | for watches | awake | the 100 worst |
|---|---|---|---|---|
| None | 2,556 | 679 | 213 | 3,632 |
| An escort that has served sleeps again after 2.5 s | 2,410 | 678 | 66 | 3,341 |
| The same, with newly chosen escorts | 2,134 | | | 3,268 |
| And 16 watches a set in place of 42, 4 on a detour that skips, and two small savings in the ring | 1,733 | 178 | 50 | 2,511 |
| Only those 16 watches | 1,979 | 178 | 198 | 2,891 |
| 10 watches, and the sleep | 1,753 | 114 | 34 | 2,444 |

Fewer watches make calls slower. On a strip of 450 sensors each verdict needed a call, though the gateway was kept from knowing that. Each row is 150 rounds.

| watches | `incomplete` | lacking over 20 | the verdict's median slot, and its 90th percentile |
|---|---|---|---|
| 42, as before | 7 | 3 | 2,526, 2,772 |
| 16 | 9 | 6 | 2,602, 2,851 |
| 19, with the next section's rules | 8 | 8 | 2,538, 2,811 |
| **25, with those** | 9 | 3 | 2,516, 2,749 |

On another seed, 19 watches gave 7 and 3 such rounds, and 25 gave 5 and 5. I had chosen 19, and a full-size run then lost three verdicts in 190 rounds. The six more cost the ring about 80 µC. Where verdicts often need calls, there are 44.
Watches that a storm has added now lapse once the trunk is calm.

## Why stuck reports got no receipt
| the trace | the rule now |
|---|---|
| A woken node and a waiting one had different slow beats, and a copy tried only the waiting one's. So two in three of the receivers that already had the message never heard a copy | There is one kind |
| A receipt went back by the detour, though only one direction of the link had faded | It also tries the direct link, once. The next detour is tried sooner |
| A copy that was stuck on a faded last link jammed those from other detours | After four slow beats it tries one in three |
| The planner gave a hop no more detours if the cheapest way round the worn was too long | Each hop gets a toll until a way is short enough |
| Prices were cut off below the ring's, so its best-linked sensor always served | They go on rising |

Of about 140 stuck reports, 11 to 13 ended without a receipt or an acknowledgement. The first rule alone made that 3. The second halved the receipts that took over 280 slots, from 19 to 10.
The third and the last were not scored alone. On paper the fourth took the hops that are down with all their detours from about 0.036 a pass to 0.005.

## What the planner did not know
A fit gave 150 µC for a cell of the backups, and so 6.5 for each value that a parent carries, as well as 1,000 for a place on the trunk before its bytes. The planner reckoned 110, 1.5 and 260.

| on paper, each by itself | the 20 worst's µC | |
|---|---|---|
| None | 2,038 | |
| **A hop of the trunk costs three times as much** | 1,746 | |
| 6.5 for a value | 1,824 | Clusters get a fifth deeper |
| **The dearest help only those with no other helper** | 2,020 | The worst falls from 2,442 to 2,155 |
| An escort pays again for each further hop | 2,029 | No gain |
| Escorts are chosen before the clusters | 2,109 | |

The dearer trunk made clusters deeper, and rounds that lacked 40 to 200 sensors then doubled. I first blamed the helpers. But under fades each hop fails one time in ten,
and a large subtree is too slow for the backups, so it floods the fallback. These are 120 quick rounds of `fades`, and 90 of `steel-fades`. Their shares of raw are too high, as schedules change so often.

| a value's risk for a hop | `fades`: ring, of which fallback | of raw | verdict's slot | `steel-fades`: 20 worst, of raw |
|---|---|---|---|---|
| 10, as on any site | 2,139, 788 | 22.8% | 1,487 | 2,322, 21.3% |
| 40, and 50 on `steel-fades` | 1,736, 543 | 21.4% | 1,364 | 2,238, 20.4% |
| 100 | 1,801, 500 | 21.2% | 1,308 | |
| 100 and 50, with thrice the backup cells at cheap sensors | 1,735, 466 | 20.8% | 1,257 | 2,367, 20.3% |

It is now 60. The last row is in the commit "Try thrice the backup cells at cheap sensors under fades". A ring that ignored the gateway's word that many are lacking saved only 50 µC, and was dropped.

## Rain
The guess was that the estimates go wrong in the rain. They are wrong before it. Sixteen probes, which fades make about nine, cannot tell a clean link from one that loses a tenth,
and the planner picks the lucky ones. One trunk had links that lose 28, 24, 19 and 16%, which it took for 11, 20, 6 and 1%. Rain doubles those.
With the rain moved to round 200, that shift had 30 mends, which go by the same estimates, and rounds 100 to 339 covered 0.946.

| on paper | sum of the trunk's true losses | in rain | its links over 35% in rain |
|---|---|---|---|
| One census | 1.85 | 4.2 | 1.6 |
| Twice the power of the risk | 1.70 | 3.8 | 0.9 |
| A good survey counts as more probes | 1.50 | 3.3 | 1.0 |
| That weight fitted to the census | 1.44 | 3.0 | 0.6 |
| **Three censuses** | 0.96 | 1.9 | 0 |
| The true losses | 0.68 | 1.1 | 0 |

The last two rows flatter, as their further knowledge leaves out bad frequencies. Where rough links fade, a schedule now asks for a census in every 320th round until three have been taken, and their counts add up. That needs no trust in the survey.
Each costs a hub about 28,000 µC, which is 10 a round of that day. At first all rough sites did this. It cost `traffic`'s worst off 20 to 60 µC of their first day, with no gain shown.

Reports of a trunk link's loss were not built. They would tell of 50 links a shift, and a mend would still choose among the unmeasured.
Rain is not `hot`'s chief trouble: 3 of its 21 `incomplete` rounds on two seeds fall in it, and most of the others lack almost nobody and ran out of time.

A trunk link's risk counts to the 24th power where rough links fade. On even links that chased the census's noise, and made the trunk 17.6 hops deep. The 4th power gives 16.0, where it was 15.9.

## What else failed
An awake escort also listens in every step of its watches. Without that on any site, round 0 with half of the links dead was lost on 20 of 24 strips, and with it on 18. It was 16 before all these changes.
So it is left out only under fades.

## What is left
These are real runs from round 100 on, within the first measured shift. The later ones also have other changes to the mesh. Cells are the mean µC of the ring, or on `steel-fades` of its 353 hubs, before and after.

| | `fades` | `field-fades` | `steel-fades` | tried against it |
|---|---|---|---|---|
| Rounds | 80, 180 | 60, 120 | 120 of which 20 in rain, 210 | |
| Watches | 679, 281 | 548, 446 | 289, 61 | Fewer. Under 25 they cost verdicts |
| Detours in use | 341, 140 | 149, 76 | 153, 47 | Sleep, and surer receipts |
| The fallback | 777, 755 | 502, 401 | 219, 176 | Shallow clusters, less busy listening, more backup cells |
| Reports and calls | 381, 414 | 322, 267 | 200, 141 | The trunk's price |
| Children and backups | 0 | 0, 28 | 585, 610 | Their prices |
| All, with sleep and the rest | 2,556, 1,919 | 1,867, 1,564 | 1,737, 1,313 | |
| The site's 100 worst | 3,632, 2,694 | 3,469, 2,544 | 3,815, 2,612 | |

The ring's worst had spent 24% more than its mean on `fades`, and 43% on `field-fades`. In four quick shifts of `fades` it spent 10% more. With that, and 70 µC for the delivery of schedules,
I expect about 3.1 years on `fades` and 3.8 on `field-fades`. On paper `steel-fades` has 3.5, and quick runs of three or four shifts gave 2.5 to 2.9. None of these is a measured day, and the targets are 4, 4 and 3.5.

- **`fades`:** the fallback is now the largest term. Twelve loads a round cross the ring at 200 µC each, and over half hold only copies. Its gain in the quick runs did not show in this shift.
  Dropping likely copies would cost about one reading a round, so it was not built.
- **`field-fades`:** watches still are. An escort beside the gateway may have two or three sets, as each detour has a phase of its own.
- **`steel-fades`:** a hub on the trunk listens for 630 µC in its backup cells, and some hubs must serve in several shifts. About 240 values a round go by name, which was not traced.
  The first shift takes 21.5% of raw, and still rests on one census. Rain has not been played after the further ones.
- **Coverage** is not shown to have changed. Each of the last runs of `fades` and `steel-fades` lost one verdict, where the former days lost 3 and 6 in 2,880 rounds. About one call in 20 misses the round's end.
  Most of those follow a report that has left the trunk, as the call retraces it over hops that have no detours.
- `storms` was not played with the watches that lapse.
