# Checking the promises from outside

## The problem

The product's tests use its own arithmetic, its own client and mostly fake disks and networks. A mistake that
code and test share would pass. So `harness/promises` was written from the documents, by an author who wrote
none of the product, and sees only HTTP. [The last runs](#the-repeat-on-6e5a005), on one machine, broke no rule.
[The state of every finding](#the-state-of-every-finding) follows them.

## Choices

**Record first, judge later.** The recorder only writes down. That paid at once: a rule was tightened after the
runs, and the old records then showed a breach (finding 2). Each round's content is stored once under a hash, so
19 minutes with 50 followers is 3 to 4.5 MB.

**Time failover with acknowledgements.** At real time a round comes every 30 s, so gaps between rounds cannot
show a stop of 5 s, and `saving` in the status is the product's own opinion. An acknowledgement is a write that
the pair must sync. The figure is the longest gap between confirmations within a fault, not the time to the
first one: a partition takes about 0.2 s to set up, and a write that slips through would hide the stop.

**"Caught up" as a rule about denials.** A follower may lag, so a missing round is no breach in itself. A 404 or
an empty page is one if that station served the round before, or if anyone did before that station started.

**Deadlines are judged only at real time.** Timeouts are in wall seconds and do not shrink with `--speed`.
Faster runs are for safety, as they fit in six times the rounds. They are no substitute: finding 2 showed only
at real time.

**Work the alarms out again.** Comparing the webhook with a station's own list would pass a change that both
lack. So the checker derives every alarm from the saved rounds, and holds the lists and the deliveries against
that. Each action has a comment of its own, which shows its place among the deliveries.

**Not checked:** that a digest is the hash of the content. It covers the stored bytes, which HTTP does not give.
The checker holds the links, and the driver runs `oddspan verify`.

## Runs

All have 6,000 sensors and 50 followers. `drift` has three gateways and three hosts, `steady` one gateway and
two hosts, and the bridge one gateway and three hosts.

| commit | site | scenarios | speed | rounds | breaches |
|---|---|---|---|---|---|
| 079b3fe | `drift`, seven machines | partitions, power, clocks, full disks | 1 | 38 | finding 2 |
| 079b3fe | the same | the same | 6 | 230 | none |
| 079b3fe | the same, no spare | the same | 3 | 115 | none |
| 74a8bc3 | `drift` | `failover one_host` | 1 | 23 | finding 2 |
| 74a8bc3 | `drift` | `hosts` | 6 | 91 | none |
| 74a8bc3 | `steady`, no spare | `outages disks` | 5 | 90 | finding 1 |
| 74a8bc3 | `drift` | `disks` | 6 | 49 | the driver crashed on a subfolder, so no final audit |
| fb6c5f1 | `drift` | `disks outages` | 6 | 117 | none |
| ff05175 | bridge | `failover one_host`; `hosts` | 1; 6 | 24; 91 | none |
| b9c3699 | `drift` | `one_host`; `hosts` | 1; 6 | 16; 91 | none |
| 882faf3 | `drift` | `one_host`; `hosts` | 1; 6 | 16; 91 | none |

No verdict of these 1,082 rounds was wrong; 16 were `incomplete`. No round was changed, repeated or lost.

## Findings

1. **A damaged alarm cache was believed.** Ten runs of 64 random bytes went into each file of a station. Its log
   came back whole, but it answered 200 with no alarms for a sensor whose alarm had been acknowledged and
   confirmed. It rebuilt `derived.sqlite` only when a later read met bytes that did not decode. The file has no
   checksums. This showed in one of three runs with corrupt disks, and was open at 882faf3. 6dd2aac checks every read.
2. **A dead host cost healthy hosts' sensors.** In two of four host losses at real time, the first round
   lacked 2,232 and 2,035 sensors of other hosts. Both came a few rounds after another host had returned.
   Neighbours had adopted some of its border sensors, handing them back made every round need a repair, and a
   gateway with no time left for the second pass was dropped from the counts. The same happened with no fault in
   force: 4,036 unreached, eight rounds after a return. Putting the query before a small repair (838fb5f) was
   not enough: at b9c3699 a whole mesh still dropped out after both returns at speed 6. With sensors taken back
   from the leaves (882faf3) it did not in four returns, which is too few to call it gone. Verdicts in those
   rounds still take up to 29.3 s.
3. **A round that reached nobody was `partial`,** with nothing covered and no reason. It is now `refused`.
4. **Power loss everywhere, at real time** (079b3fe): one round refused, one with nothing covered, then three of
   four `incomplete`. At speed 6 none was. See the repeat below.

## The first repeat

The same scenarios and rules, on fresh seeds, each run once. All have 6,000 sensors and 50 followers. The four on
one machine ran side by side, at a load of 17 to 35 on 32 cores. The three on seven machines shared those machines
and met the same faults. The commits differ only in how a host asks for huge pages.

| commit | site | scenarios | speed | seed | rounds | breaches |
|---|---|---|---|---|---|---|
| 4b1b6f7 | `drift` | `failover one_host` | 1 | 9101 | 23 | none |
| 4b1b6f7 | `drift` | `disks outages` | 6 | 9102 | 119 | none |
| 4b1b6f7 | `drift` | `hosts` | 6 | 9103 | 95 | none |
| 4b1b6f7 | `steady`, no spare | `outages disks` | 5 | 9104 | 90 | none |
| 0f4823e | `drift`, seven machines | partitions, power, clocks, full disks | 1 | 9105 | 39 | finding 5, two rounds |
| 0f4823e | the same | the same | 6 | 9106 | 230 | none |
| 0f4823e | the same, no spare | the same | 3 | 9107 | 115 | finding 5, one round |

No verdict of these 711 rounds was wrong, and none was changed, repeated or lost. The worst failover was 2.05 s.

- Finding 1 did not recur with six corrupt disks. The stations logged the damage and rebuilt the file.
- Finding 2's loss of a whole mesh did not recur in 13 returns of a host. Verdicts after one took up to 27.7 s.
- Finding 4: power loss everywhere at real time cost two refused rounds, and the next was complete.

5. **A dead host still costs some of a healthy host's sensors.** Host 2 lost power 60 s after host 1
   had come back from a partition. At real time, both rounds of the outage lacked 98 of host 1's sensors. At speed 3
   the first lacked 45, the second 3 and the third none. At speed 6, where 60 s is 12 rounds, none was lost. Of the
   98, 94 have a link to host 2, as do all of the 45. So host 2's gateway had probably adopted them and not yet
   handed them back; this was not traced. The runbook allows for sensors that a host relayed for, but the checker
   allows 1% of the others, and its limit was left alone.
6. **The first verdict after all stations were down** was `incomplete` and lacked about a whole mesh (1,964 and
   2,068 sensors) in two of five such restarts. These were the only `incomplete` rounds. No promise is broken.
7. A full disk or a damaged note fills a station's log with tracebacks, up to 11 in one run. No process died of it.

Not checked in the repeat:

- The bridge, or any mesh cut across hosts, on losing a host. Earlier, such a host took up to 10 rounds to rejoin.
- New readings: the seeds change the radio's losses and, on one machine, the faults' timing and damage.
- More than 6,000 sensors, and slow or lossy networks between machines.
- Radio bytes, battery life and the webhook.
- That the full disks stopped the log's own writes. SQLite reported a full disk, but the record does not say for
  which file. Failing writes were forced on one machine.

## Lost hosts, cut meshes and the webhook

One machine, 6,000 sensors and 50 followers, at a load of up to 48 on 32 cores. The bridge's three hosts cut its one
mesh, and the middle one holds the gateway. "`drift`, cut" has five hosts for three gateways. `after_*` is all four
of those scenarios. The first column of results is from f3e15b4, 2d0a51a or b02b899, which have the same mesh and
protocol code. Its records were judged again once the rules for findings 8, 10 and 11 existed. The second repeats
some runs on ca6bc6d, after fixes for findings 5 and 8.

| site | scenarios | speed | seed | rounds | findings | at ca6bc6d |
|---|---|---|---|---|---|---|
| `drift` | `after_*` | 6 | 21 | 80 | 5, 10 | none |
| `drift` | `after_pause after_kill` | 1 | 22 | 28 | 5 | none |
| `drift` | `after_long_pause` | 1 | 23 | 24 | 5 | none |
| `drift` | `after_long_kill` | 1 | 24 | 23 | none | |
| bridge | `one_host after_pause` | 1 | 25 | 29 | 8, 9 | none |
| bridge | `hosts after_*` | 6 | 26 | 166 | 8, 9, 10 | |
| bridge | `middle_host` | 6 | 41 | 81 | 8, 9, 10 | 10, 11 |
| bridge, one host | `one_host one_host` | 6 | 52 | 30 | none | |
| `drift`, cut | `hosts after_pause after_kill` | 6 | 27 | 119 | 10 | |
| `drift`, cut | `one_host after_pause` | 1 | 28 | 28 | 10 | 10 |
| `drift`, cut | `middle_host` | 6 | 42 | 80 | 10, 11 | 10 |
| `faults` | `failover outages one_host` | 6 | 43 | 117 | 12 | |
| `drift` | `failover runbook` | 1 | 33 | 14 | none | |
| `drift` | `failover runbook disks outages` | 6 | 31 | 163 | none | |
| `drift` | `failover disks` | 6 | 51 | 97 | none | |
| `steady`, no spare | `outages disks` | 5 | 32 | 91 | none | |

No verdict of these 1,170 rounds and the 352 of the repeats was wrong, and none was changed, repeated or lost. The
last five runs lost stations and had a webhook. It got all 22,757 deliveries in order, and 35 of them again. Every
list of alarms was right. Their steady rounds sent at most 14.0% of raw.

Finding 5 shows on one machine too: 42 to 127 of the other hosts' sensors, after each of four pauses. After one of
four kills 118 were lacking, which the rule excuses as their host had not yet rejoined. At ca6bc6d none was lacking
in seven trials.

8. **With no gateway up, no round came at all,** not even a refused one, and the status gave no reason. At real time
   a round was served 77 s after its readings. At ca6bc6d each was refused, at most 29.45 s after them.
9. **A paused gateway played the rounds that it had missed, alone.** They were `partial`, decided after 19 s by the
   radio's clock, but served up to ten rounds late. The other hosts' 4,000 sensors were unreached for 13 rounds. No
   rule of its own judges this. At ca6bc6d those rounds were refused.
10. **Sensors drop out after a host's return, with no fault in force.** The manual allowed a few dozen. It was 501 on
    whole meshes, up to 935 on the bridge, and up to 2,872 on cut meshes, where a gateway that is busy with repairs
    goes missing with its whole mesh. So finding 2 was not gone. At ca6bc6d it was up to 850 and 1,701.
11. **A cut mesh recovers slowly when its gateway was away.** Thirty rounds after a pause of six, 110 sensors of
    healthy hosts were still unreached, ten rounds had been `incomplete`, and a round sent 20.3% of raw. At ca6bc6d
    that took 13 rounds, but the bridge, which had taken 25, still lacked 1,718 after 30.
12. **A host lost during 30% link loss cost 623 sensors of a distant host** for one `incomplete` round. Without the
    host's fault those rounds lack at most 54. Seen once.

Not checked: any of this on several machines; battery life; and that the share of raw is true, as it comes from the
product's own meters.

## Trials while the fixes were made

The author of the fixes ran these, on one machine, with the same rules and the seeds that had failed. The first two
sets are of uncommitted code. No verdict of their 1,211 rounds was wrong.

| code | runs | rounds | breaches |
|---|---|---|---|
| A first draft of [the outage rules](mesh-outages.md) | 4, at speed 6: `drift` with both `after_` pauses, `middle_host` on the bridge and on `drift`, cut, and `after_pause after_kill` on `drift`, cut | 239 | One, in the last: round 14 lost 853 sensors with no fault in force. Two of its rounds were `incomplete` |
| A later draft | The same 4 | 239 | none |
| bf26b0a | The 10 from `hosts` to the last `middle_host` in the table below | 733 | Finding 13 |

13. **A hand-back lost 70 sensors** for a round, in the tenth round after a killed host's return (`drift`, cut, seed 27). The
    limit is 60. Guests [came home to places that had been moved](mesh-loans.md).

## The whole check on ce577f6

Run by another author who wrote none of the product. Each run was made once, with 6,000 sensors, 50 followers and the
webhook, and no rule, limit or timing was changed. The 14 on one machine ran side by side, at a load of up to 79 on
32 cores. The four on seven machines shared those machines and met the same faults.

| site | scenarios | speed | seed | faults | rounds | breaches |
|---|---|---|---|---|---|---|
| `drift` | `failover one_host` | 1 | 11 | 14 | 24 | none |
| `drift` | `disks outages runbook` | 6 | 12 | 25 | 136 | none |
| `steady`, no spare | `outages disks` | 5 | 14 | 20 | 95 | none |
| `faults` | `failover outages one_host` | 6 | 43 | 22 | 119 | none |
| `drift` | `hosts` | 6 | 13 | 3 | 96 | none |
| `drift` | `after_*` | 6 | 21 | 8 | 80 | none |
| `drift` | `after_pause after_kill` | 1 | 22 | 4 | 28 | none |
| `drift` | `after_long_pause` | 1 | 23 | 2 | 25 | none |
| bridge | `one_host after_pause` | 1 | 25 | 4 | 30 | none |
| bridge | `hosts after_*` | 6 | 26 | 11 | 166 | none |
| bridge | `middle_host` | 6 | 41 | 2 | 81 | none |
| `drift`, cut | `hosts after_pause after_kill` | 6 | 27 | 7 | 123 | none |
| `drift`, cut | `one_host after_pause` | 1 | 28 | 4 | 28 | none |
| `drift`, cut | `middle_host` | 6 | 42 | 2 | 81 | none |
| `drift`, seven machines | partitions, power, clocks, full disks | 1 | 9105 | 17 | 38 | none |
| the same | the same | 6 | 9106 | 17 | 225 | none |
| the same, no spare | the same | 3 | 9107 | 15 | 113 | none |
| bridge, seven machines | the same | 1 | 9108 | 17 | 38 | none |

[Guarantees](../docs/guarantees.md#the-promise-check) has the figures. Two got worse since the first repeat, on busier
machines: the worst failover went from 2.05 to 2.57 s, and the worst start of a pair from 3.5 to 6.6 s. The cause was
not traced.

No scenario lends most of a mesh, as a lost host's own sensors are out of every neighbour's reach too. So that was
played apart, in one process: `drift`, seed 0, with the middle gateway alone away, one run each. Every verdict was
exact. The dip of up to 356 in [the earlier runs](mesh-loans.md) did not show, but six runs do not rule it out.

| the gateway | rounds away | most lent | rounds from its return until none was lent | greatest rise in unreached after it |
|---|---|---|---|---|
| unheard | 10, 20, 52 | 540, 1,146, 1,984 | 3, 3, 3 | 0, 14, 5 |
| off | 10, 20, 52 | 555, 1,338, 1,984 | 3, 9, 3 | 0, 0, 0 |

Not checked:

- Fresh seeds for the lost hosts. These are the seeds that had failed, and the fixes were tried on them.
- Recovery from 9 of the 54 returns of a host, as the scenario's next fault came first.
- Deadlines above real time. At speed 6 a round lasts 5 s, and in three outages one was served up to 5.6 s after its readings.
- More than 6,000 sensors, and slow or lossy networks between machines.
- Battery life, and that the share of raw is true. Tests hold both.

## A host lost during a spell of loss

The `faults` run above missed finding 12's case: its host was paused after round 103, when the 30% loss had just
ended. So `during_loss` was added, which waits for the spell. It ran once on ce577f6 and once on 9317103, at speed 6
with seed 43, for 117 rounds each.

**Both broke the 1% rule for other hosts' sensors,** and no other. Round 102 lacked 41 of them, where 39 are allowed.
They were listed, and every round was exact. `oddspan run` on ce577f6, with the same seed and no host lost, lacks 41 in
that round too. So the link loss costs them, and the rule cannot tell that from the host's cost. It was left as it was
for these runs, and [changed afterwards](#a-control-for-the-1-rule).

## The whole check on 9317103

The same 18 runs, with the same seeds, rules and timing, each once, by a third author who wrote none of the product.
The 14 on one machine ran side by side; the load was 42 to 73 on 32 cores when sampled. **One run broke a rule.**

| site | scenarios | speed | seed | faults | rounds | breaches |
|---|---|---|---|---|---|---|
| `drift` | `failover one_host` | 1 | 11 | 14 | 24 | none |
| `drift` | `disks outages runbook` | 6 | 12 | 25 | 136 | none |
| `steady`, no spare | `outages disks` | 5 | 14 | 20 | 95 | none |
| `faults` | `failover outages one_host` | 6 | 43 | 22 | 120 | none |
| `drift` | `hosts` | 6 | 13 | 3 | 90 | none |
| `drift` | `after_*` | 6 | 21 | 8 | 80 | none |
| `drift` | `after_pause after_kill` | 1 | 22 | 4 | 28 | none |
| `drift` | `after_long_pause` | 1 | 23 | 2 | 25 | none |
| bridge | `one_host after_pause` | 1 | 25 | 4 | 30 | none |
| bridge | `hosts after_*` | 6 | 26 | 11 | 165 | none |
| bridge | `middle_host` | 6 | 41 | 2 | 81 | **finding 14, one round** |
| `drift`, cut | `hosts after_pause after_kill` | 6 | 27 | 7 | 120 | none |
| `drift`, cut | `one_host after_pause` | 1 | 28 | 4 | 28 | none |
| `drift`, cut | `middle_host` | 6 | 42 | 2 | 81 | none |
| `drift`, seven machines | partitions, power, clocks, full disks | 1 | 9105 | 17 | 38 | none |
| the same | the same | 6 | 9106 | 17 | 226 | none |
| the same, no spare | the same | 3 | 9107 | 15 | 113 | none |
| bridge, seven machines | the same | 1 | 9108 | 17 | 38 | none |

No verdict of these 1,518 rounds was wrong, and none was changed, repeated or lost. 101 were `refused`. Five were
`incomplete`, all above real time and with every sensor reached: three after all stations were down or paused, one as
the gateway's host was killed, and one as a station was cut off from the hosts.

| worst case | ce577f6 | 9317103 |
|---|---|---|
| Failover, of 70 | 2.57 s | 1.88 s |
| The same, where the station was not the leader | 0.47 s | 1.13 s |
| Saving after starting the stations that a pair lacked, of 30 | 6.6 s | 7.0 s |
| Saving after the pause or partition that broke a pair, of 10 | 1.3 s | 1.2 s |
| Rounds until 99% were reached after restarting every host, of 7 | 5 | 5 |
| The same after one host's return: whole meshes, `drift` cut, the bridge | 2, 8, 9 | 2, 7, 10 |
| Sensors that dropped out in one round after it: the same three | 14, 10, 28 | 26, 7, **89** |
| Other hosts' sensors lacking, with whole meshes, in 24 losses | 0 | 0 |
| A refusal with no gateway up, from its readings, at real time | 29.43 s | 29.49 s |
| A steady round's share of raw | 13.7% | 14.7% |

14. **Sensors that were back dropped out again on the bridge.** In round 13, the fifth served after the gateway's host
    returned from a pause of six rounds, 89 did; the limit is 60. Of those, 86 had been back for one round only, and 13
    lacked for a second. They were listed, and the verdict was exact. The same seed had passed on ce577f6, so that
    pass had not shown finding 10 to be gone.

That pause was then played in one process, with simulated time, at 12 points of a round and a seed for each. Only
coverage was read. Both commits gave the same counts in every round, so nothing points to the change between them.
Eleven cases lost at most 33 sensors in a round. One lost 242, in the eighth round after the return. 99% were reached
after 10 to 13 rounds, which is slower than in the runs above.

Not checked: what the runs on ce577f6 left unchecked, with 6 of the 54 returns cut short by the next fault. The
`faults` run again paused its host just after the spell of loss. At speed 6, three outages had a round that was served
over 5 s after its readings, at worst 5.8 s.

## A control for the 1% rule

The product's author changed the rule after `during_loss` had failed it (d30af86): a sensor no longer counts against
a lost host if a control, with the same site and seed and no host lost, lacks it in the same round. A rule that is
changed after a failure is suspect, so a fourth author, who wrote none of the product, judged the change.

| record | round | lacking, of 3,941 | of those, lacking in the control too | old rule, limit 39 | new rule, limit 39 |
|---|---|---|---|---|---|
| Finding 12 | 101 | 623 | 1 | 623, a breach | 622, a breach |
| `during_loss` on ce577f6, 9317103 and 04f7f9a, each | 102 | 41 | 41 | 41, a breach | 0 |

**The change stays.** The promise is about what a lost host costs, and the old rule would have failed this round with
no host lost. The 41 are the same by name, and the control is a fair one: 99 of the 101 rounds before the fault lack
exactly the same sensors in both. The number that the host itself may cost is unchanged. Tests now hold that a control
excuses no other sensor and no other round. The other options were worse. A higher limit, or subtracting the
control's count, would let the host cost sensors that the link loss does not; a rule that always fails shows nothing new.

The new rule does accept records that the old one refused, and it has two weak points:

- The control is the product's own output, and is not judged. If link loss alone came to cost a whole mesh, this rule
  would no longer show it. This control's worst round lacks 48 of 6,000.
- Earlier faults make a run drift from its control. Finding 12's run had lost stations before, and its round 102 lacks
  only 7 of the control's 41. So `during_loss` should be run alone.

## The whole check on 04f7f9a

The same 18 runs and `during_loss`, with the same seeds and timing, each once, by that fourth author. Only
`during_loss` has a control; the others were judged as before. The 15 on one machine ran side by side, at a load of
14 to 52 on 32 cores when sampled. That is lighter than in the pass that showed finding 14.

| site | scenarios | speed | seed | faults | rounds | breaches |
|---|---|---|---|---|---|---|
| `drift` | `failover one_host` | 1 | 11 | 14 | 24 | none |
| `drift` | `disks outages runbook` | 6 | 12 | 25 | 135 | none |
| `steady`, no spare | `outages disks` | 5 | 14 | 20 | 95 | none |
| `faults` | `failover outages one_host` | 6 | 43 | 22 | 119 | none |
| `faults` | `during_loss` | 6 | 43 | 2 | 117 | none; **one round by the old rule** |
| `drift` | `hosts` | 6 | 13 | 3 | 95 | none |
| `drift` | `after_*` | 6 | 21 | 8 | 80 | none |
| `drift` | `after_pause after_kill` | 1 | 22 | 4 | 28 | none |
| `drift` | `after_long_pause` | 1 | 23 | 2 | 25 | none |
| bridge | `one_host after_pause` | 1 | 25 | 4 | 30 | none |
| bridge | `hosts after_*` | 6 | 26 | 11 | 166 | none |
| bridge | `middle_host` | 6 | 41 | 2 | 80 | none |
| `drift`, cut | `hosts after_pause after_kill` | 6 | 27 | 7 | 123 | none |
| `drift`, cut | `one_host after_pause` | 1 | 28 | 4 | 28 | none |
| `drift`, cut | `middle_host` | 6 | 42 | 2 | 81 | none |
| `drift`, seven machines | partitions, power, clocks, full disks | 1 | 9105 | 17 | 38 | none |
| the same | the same | 6 | 9106 | 17 | 226 | none |
| the same, no spare | the same | 3 | 9107 | 15 | 113 | none |
| bridge, seven machines | the same | 1 | 9108 | 17 | 38 | none |

No verdict of these 1,641 rounds, under 196 faults, was wrong, and none was changed, repeated or lost. 101 were
`refused`. Three were `incomplete`: the first after all stations lost power, one as a host of a cut mesh was killed, and
one, at real time, as the bridge's gateway came back from a partition.
[Guarantees](../docs/guarantees.md#the-promise-check) has the figures. The worst failover was 2.15 s. The worst start
of a pair grew again, from 6.6 and 7.0 to 7.4 s, after everything was killed at once; the cause was not traced.

Finding 14's 12 cases in one process were played again. No sensor dropped out in any, where 242 had. 99% were reached
after 8 to 10 rounds, in place of 10 to 13. The mesh's fix was made on the case that lost 242.

Not checked: what the runs on ce577f6 left unchecked, fresh seeds above all, with 6 of the 54 returns cut short by the
next fault. Nor whether [the longer patience](lost-hosts.md#a-slow-host-was-given-up-too-soon) was needed in any of
these runs: the seed that showed finding 14 had also passed once without it. At speed 6, one outage had a round that was
served over 5 s after its readings, at 5.2 s.

## The whole check on 8089964

By a fifth author who wrote none of the product, with fresh seeds for sites and runs, each run once, and the checker
unchanged. The sites have 400 rounds and the seeds 7301 (`drift`), 7302 (`steady`), 7303 (`faults`) and 7304 (the
bridge). The 15 on one machine ran side by side, at a load of 27 to 70 on 32 cores.

| site | scenarios | speed | seed | faults | rounds | breaches |
|---|---|---|---|---|---|---|
| `drift` | `failover one_host` | 1 | 7401 | 14 | 24 | none |
| `drift` | `disks outages runbook` | 6 | 7402 | 25 | 123 | none |
| `steady`, no spare | `outages disks` | 5 | 7403 | 20 | 88 | none |
| `faults` | `failover outages one_host` | 6 | 7404 | 22 | 116 | none by the checker; **finding 16** |
| `faults` | `during_loss` | 6 | 7405 | 2 | 157 | none, also without its control |
| `drift` | `hosts` | 6 | 7406 | 3 | 92 | none |
| `drift` | `after_*` | 6 | 7407 | 8 | 80 | none |
| `drift` | `after_pause after_kill` | 1 | 7408 | 4 | 30 | none |
| `drift` | `after_long_pause` | 1 | 7409 | 2 | 24 | none |
| bridge | `one_host after_pause` | 1 | 7410 | 4 | 28 | none |
| bridge | `hosts after_*` | 6 | 7411 | 11 | 166 | none |
| bridge | `middle_host` | 6 | 7412 | 2 | 80 | none |
| `drift`, cut | `hosts after_pause after_kill` | 6 | 7413 | 7 | 118 | none |
| `drift`, cut | `one_host after_pause` | 1 | 7414 | 4 | 29 | none |
| `drift`, cut | `middle_host` | 6 | 7415 | 2 | 81 | none |
| `drift`, seven machines | first series | 1 | 7321 | 16 | 46 | none |
| the same | the same | 6 | 7322 | 16 | 273 | none |
| the same, no spare | the same | 3 | 7323 | 15 | 135 | none |
| bridge, seven machines | the same | 1 | 7324 | 16 | 46 | none by the checker; **finding 15** |
| `drift` with `cut_across`, seven machines | second series | 1 | 7325 | 5 | 20 | none |
| `loans`, seven machines | the same | 6 | 7326 | 5 | 125 | **the rule for rejoining** |
| `faults`, seven machines | the same | 6 | 7327 | 5 | 122 | none |
| bridge, seven machines | the same | 1 | 7328 | 5 | 20 | none |

The runs of a series shared three machines for stations, three for hosts and one for the recorders, which no fault
touched. The earlier schedule was not written down, so the first series is a new one of the same kinds:

| series | faults in order, with their seconds |
|---|---|
| first, stations | a, then b, cut off (20); a unheard, then b deaf (20); a, then b, without power (15); a cut off from the hosts (35); c without power (15); b's disk full (25); all cut apart (25); all without power (95); two stations' and two hosts' clocks 400 days out (35) |
| first, hosts | Host 1 cut off (75); 60 s later host 2 without power (70); host 0 unheard (70); every machine without power (12) |
| second | Host 0 without power, 12 s after the start (1); a unheard (20); host 2, then host 1, without power (1); b without power (15) |

The second series aims at what had changed: restarts in round 0, late repairs and the hand-back. `loans` is `drift` with
the middle gateway off from round 6 to 31 and from 45 to 95, and a leader was lost at each of its returns. Two choices
were made before the runs. The full disk is `free` for the fixed pair, as a full disk need not stop the log's writes at
once. The restarts of a second carry no `sensors`, so the 1% rules do not judge them: the restart's own cost falls
after its `end`.

No verdict of these 2,023 rounds, under 213 faults, was wrong, and none was changed, repeated or lost. 107 were
`refused`. Four were `incomplete`: the first after all stations lost power, at real time, and three at speed 6 while
hosts of a cut mesh came and went. Every store passed `oddspan verify`, and no log had a traceback.
[Guarantees](../docs/guarantees.md#the-promise-check) has the figures. The worst failover was 2.11 s.

**The failed run.** On `loans`, host 1 was restarted in round 67, and 99% were reached 33 rounds later; the rule allows
30. Its gateway was off until round 95 by the site's own events, which the rule does not know. So the scenario is at
fault, but the run stands as failed. The two hand-backs took 2 and 4 rounds, and lost at most 5 and 24 sensors in one.

Both findings came from reading the rounds, not from a rule.

15. **A host's return cost the other hosts 1,651 sensors for a round.** On the bridge, host 2 rebooted 3 s into round 31.
    That round lacked 1,597 of host 0's sensors and 78 of host 1's, where the rounds on either side lacked 0 and 24. It
    was `partial`, exact, and decided after 22.2 s. The 1% rule skips the round in which a return falls; no other of
    the 62 returns had such a loss there. **The cause was not found,** and it may not be the return. The return was
    played again 28 times in one process and 18 times on real processes, 4 of those on seven machines, with and without
    the partition that had come before it. Half were on 1d4bb07. None lost a sensor that way. None had the run's
    earlier outage of all stations, and those on real processes were in rounds 3 and 8.
16. **A relay that dies while no station is up costs its subtree.** On `faults`, all stations were paused from round
    91 to 94, and in round 92 a relay with 766 sensors below it in the first tree went off until round 100. Round 95 lacked
    771 of that mesh, round 100 lacked 637, round 105 lacked 266, and round 106 lacked 13. After that host's restart
    in round 109, 302 to 355 lacked until the run ended six rounds later. The same site and seed in one process, with no
    fault of the cluster, lack at most 15. On real processes at speed 20, it recurred in four of four runs with the
    pause, and in neither of two without. It lasted two rounds in two, and until the relay was back in the others. Half
    of these were on 1d4bb07, with the same results, so it is not new. Why the gateway's repair fails was not traced.

A host of the bridge that restarted in round 0 took 7 rounds to rejoin, at about 450 sensors a round. Later restarts took 3.

Not checked:

- What [the checker does not judge](../harness/promises/README.md#what-it-does-not-judge). It cannot see whether a slot
  was lived twice, a wide query was used or a tree was replanted, only that the verdicts were right. Nothing was done to
  force a replanting.
- Processes of different versions in one cluster.
- Recovery from 7 of the 58 returns on sites without events, as the next fault came first.
- Deadlines above real time. At speed 6 a round lasts 5 s, and one was served 5.8 s after its readings.
- More than 6,000 sensors, and slow or lossy networks between machines.

## The repeat on b12c0d2

One line of the gateway had changed. A sixth author, who wrote none of the product, ran the 15 runs on one machine and
the first series on seven again. Each ran once, on the same sites, with fresh run seeds and the checker unchanged. The
load on the one machine was 14 to 81 on 32 cores. To save time, the series had no full disk and no wrong clocks.

| runs | seeds | faults | rounds | breaches |
|---|---|---|---|---|
| The 15 on one machine, in the order above | 7501 to 7515 | 130 | 1,238 | none |
| `drift`, seven machines, real time | 7521 | 14 | 41 | none |
| the same, speed 6 | 7522 | 14 | 246 | none |
| the same, no spare, speed 3 | 7523 | 13 | 123 | none |
| bridge, seven machines, real time | 7524 | 14 | 41 | none |

No verdict of these 1,689 rounds, under 185 faults, was wrong, and none was changed, repeated or lost. 110 were
`refused`. Three were `incomplete`, all at speed 6: one as all stations were paused, one as a host of the bridge was
paused, and one, with 3,914 unreached, as the leader was cut off from the hosts. Every store passed `oddspan verify`, and
no log had a traceback. The worst failover was 2.10 s, with the leader cut off one way.

- **Finding 15 did not recur** in 62 returns, counting the round of the return. Its cause is still unknown.
- **Finding 16 did not recur, but was not met squarely.** The pause began after round 92 was decided, two rounds later
  than before. The first round after it lacked 27.
- **Two rounds on `faults` lacked hundreds with no host lost:** round 46 lacked 535 and round 100 lacked 943. Both were
  exact, and the next lacked 12 and 8. The same site and seed in one process lack 10 and 8 there. Each came within four
  rounds of a station's return, and in each the site's events turn a sensor off in mid-round. The cause was not traced,
  and no rule judges it. The record on 8089964 also lacks 535 in round 46.

The source changed again during these runs: c3c17ae aims at finding 16. Four runs were made on it, on one machine at
speed 6, with no breach in 400 rounds under 55 faults. They were `hosts` (7506) and `after_*` (7507) on `drift`, and
`failover outages one_host` on `faults` with 7504 and with finding 16's own seed, 7404. In both of the last, the relay
died while all stations were paused. No round with a verdict lacked more than 30, except while a host was away.

Not checked: all else on c3c17ae, so nothing at real time or on seven machines. On either commit: the second series, full
disks and wrong clocks on seven machines, fresh sites, and what the check on 8089964 left unchecked. The next fault cut
short 6 of the 58 returns on sites without events.

## The repeat on c3c17ae

A seventh author, who wrote none of the product, made the 15 runs on one machine again, each once, at a load of up to
94. The seeds were 7601 to 7615, but the run that showed finding 16 kept 7404. None had a breach, in 1,234 rounds under
130 faults. 69 rounds were `refused`, and one was `incomplete`, as all stations were paused. The worst failover was 1.63 s.

- Finding 16 did not recur: the five rounds after the pause lacked 8 to 14, where the first had lacked 771.
- On cut `drift`, the first two verdicts after everything was killed lacked 669 sensors, and the third none. The cause
  was not traced.

**No run on seven machines was made on this commit,** for lack of time. It differs from b12c0d2 in `mesh/loans.py`.

## The check on a15c988

An eighth author, who wrote none of the product, made the 15 runs on one machine, each once, side by side at a load of
11 to 45 on 32 cores. That is lighter than in the last three checks. The sites were fresh, with the seeds 8421 (`drift`),
8422 (`faults`), 8423 (`steady`) and 8424 (the bridge). The runs had the seeds 8401 to 8415, in the order of
[the check on 8089964](#the-whole-check-on-8089964). [Another entry](promise-check-machines.md) has the runs on seven machines.

**The checker was tightened** (4d0b68a) while the runs went on, and judged them all. The 1% rule now counts other hosts'
sensors in the round in which a host returns. Finding 15's record fails it, with 1,651. The 12 runs on one machine that
lost a lone host on 8089964, all but `during_loss`, still pass. On a cut mesh the rule skips a host that was lost in that round
or the one before, as the loss's own cost falls there.

**No run had a breach,** in 1,229 rounds under 130 faults. 69 rounds were `refused`, each around the loss of all
stations or of a host, and none was `incomplete`. The worst failover was 1.56 s. Every store passed `oddspan verify`, no log
had a traceback, and no host logged that another `is too slow`. `during_loss` also passes without its control.

These are all the rounds with a verdict in which over 60 sensors of healthy hosts dropped out:

| when | cases | sensors | cause |
|---|---|---|---|
| A host with a gateway is lost, on cut `drift` | 9 | 780 or 811 | The rest of that gateway's mesh |
| The bridge's first host is paused | 2 | 107 | Probably those that it relayed for |
| The first verdict after the bridge's gateway was away | 7 | Up to 4,160 unreached | They had not yet come back |
| The first two verdicts after everything was killed, on `drift` | 2 | 462, then 405; 352 twice, on cut `drift` | Mostly of one mesh. Not traced; c3c17ae had 669 |

After the last kind, 99% were reached in the fourth and fifth round. On `faults`, no verdict lacked more than 21 sensors
unless a host was away.

Not checked: finding 15's own conditions, which were on separate machines. In 33 of the 50 returns the round had
been served before the host came back. Of the other 17, which lost at most one sensor, only one was a restart on a cut mesh
at real time. Nor were the relay deaths behind finding 16 and the 943 forced, as the site was new.

## The repeat on 6e5a005

One rule of the sensor had changed: [a guest that loses the clock goes home](mesh-loans.md#guests-that-reboot). A ninth
author, who wrote none of the product, made the 15 runs on one machine again, each once, on the same sites, with the seeds
8501 to 8515. The load was 27 to 106 on 32 cores, with other work.

**No run had a breach,** in 1,243 rounds under 130 faults, with 65,424 confirmed acknowledgements and 68,497 webhook
deliveries. 71 rounds were `refused`, each around the loss of all stations or of a host. 74 steady rounds sent at most
13.9% of raw. The worst failover was 1.75 s, and saving resumed at most 7.2 s after stations were started. Every store passed
`oddspan verify`, and no log had a traceback or `is too slow`. `during_loss` also passes without its control.

**Three rounds were `incomplete`,** against none on a15c988. All were on cut `drift`, and ended with readings still in
doubt. The documents' limits name only the first kind. No cause was traced, and one run each cannot show whether the
change, the load or the seeds made the difference.

| seed, speed | round | when | unreached |
|---|---|---|---|
| 8514, real time | 20 | A host was killed in it. It was served 29.7 s after its readings | 974 |
| 8513, 6 | 33 | 7 rounds after a killed host's return, as the unreached fell from 659 | 77 |
| 8515, 6 | 70 | 27 rounds after a killed host's return, with no fault in force | 10 |

In the last, rounds 69 to 71 took 22, 29 and 27 s by the radio's clock in place of 9, and the record ends at round 72 with
20 unreached. The same site and seed in one process, with no host lost, reach every sensor there in under 9 s.

These are all the rounds with a verdict in which over 60 sensors of healthy hosts dropped out:

| when | cases | sensors |
|---|---|---|
| A host is lost, on cut `drift` | 9 | 780 or 811; once 385 |
| A host of the bridge without the gateway is lost | 2 | 107 and 105 |
| The first verdict after the bridge's gateway was away | 7 | Up to 4,115 unreached |
| The first two verdicts after everything was killed, on `drift` | 1 | 280, and none in the third |

After a return, 99% were reached within 2 rounds with whole meshes, 9 on the bridge and 11 on cut `drift`, where a15c988
needed 9 at worst. At most 56 dropped out in a round after a return, on the bridge, where the rule allows 60.

Not checked: separate machines, and the case that the change aims at, as no run restarts a host while the site's events
keep its gateway off. The next fault cut short 4 of the 46 returns on sites without events.

## The state of every finding

| finding | state | on 8089964 | on a15c988, one machine |
|---|---|---|---|
| 1, a damaged alarm cache | Fixed in 6dd2aac | Not seen with six corrupt disks | The same |
| 2 and 10, sensors drop out after a return | Fixed in 3fdf944, but for findings 14 and 15 | At most 43 in a round that began after the return, over 58 returns | At most 18, over 50 returns |
| 3, an empty `partial` round | Fixed | No round's status was wrong | The same |
| 4, `incomplete` rounds after power loss everywhere | No fix of its own | None in seven such restarts | None in six restarts of all stations |
| 5, a neighbour takes sensors along | Fixed in 60c4b3c. [A limit](../docs/guarantees.md#limits) remains while sensors are lent | None lacking in 27 losses | None lacking in 18 losses |
| 6, a mesh missing after all stations were down | [Fixed](lost-hosts.md) in ca6bc6d | None missing in seven restarts. One first verdict, at real time, was `incomplete` with every sensor reached | No mesh missing in six restarts |
| 7, tracebacks | [Fixed](station-process.md) in 46a92f9 | None, on one machine or on seven. The full disk stopped the log's own writes in three of four runs | None |
| 8, no round without a gateway | [Fixed](lost-hosts.md) in ca6bc6d | Refused at most 29.46 s after the readings, on seven machines too | Refused at most 27.03 s after the readings, in one outage at real time |
| 9, a paused gateway plays old rounds | [Fixed](lost-hosts.md) in ca6bc6d and 981b1e4 | No round was late at real time | The same |
| 11, a cut mesh recovers slowly | Fixed in 981b1e4 and 3fdf944 | 99% were back within 10 rounds | Within 9 |
| 12, a host lost during 30% loss | The 623 did not recur in four runs; no fix of its own | At most 10 lacking | At most 14 |
| 13, 70 lost at a hand-back | Fixed in 19755f7 | At most 25 on that kind of site | At most 11 |
| 14, sensors drop out again on the bridge | Two causes: [a slow host given up](lost-hosts.md#a-slow-host-was-given-up-too-soon), fixed in e6f7eff, and [sleepers bypassed](mesh-outages.md), fixed in 04f7f9a | At most 43 over the bridge's 19 returns, but see 15 | At most 1 over 16 returns |
| 15, 1,651 lost in the round of a return | [Three ways to give up a healthy host](lost-hosts.md#three-ways-to-give-up-a-healthy-host), fixed in c1fe570 and fe2ab57. That the third caused it is an inference | Seen once | Not seen |
| 16, a relay dies while no station is up | [Fixed](mesh-loans.md#a-death-that-looked-like-a-loan) in c3c17ae, with [a limit](../docs/guarantees.md#limits) | Seen once. Not seen on c3c17ae, in three runs with the same conditions | Not seen |
| 943 lost soon after the stations' outage, on b12c0d2 | [A repair was put off](mesh-outages.md#a-death-near-an-outage); fixed in 7223836. No cause is recorded for the 535 of the same run | The 535 | At most 21 on a fresh `faults` |
| Hundreds lacking for two verdicts after everything is killed, on c3c17ae | Not traced. No promise is broken | Not looked for | Up to 462, in two of three restarts |

## Wrong guesses

- The checker first skipped the first round after a host's death, as it may hold sensors heard just before.
  That excuses the dead host's sensors only, and it hid finding 2.
- Two of the three acknowledgements first reported lost in finding 1 were requests that failed during the
  rebuild. The audit now asks again until it gets an answer.
- Replication was expected to be where things broke. It held everywhere, also when the only other holder of a
  round was down while a station came back old, empty or corrupt. Both breaches were beside it.
- The 1% rule after a return first began a round later, and so passed finding 15.
- The bridge was thought to have survived host losses, but the scenarios took the first and the last host, and its
  gateway is on the middle one.
- The rule for finding 10 first counted rounds that were served after the return but had passed during the fault.
- A receiver that delayed one delivery in 500 caused only two or three repeats a run. One in 70 caused 26.
