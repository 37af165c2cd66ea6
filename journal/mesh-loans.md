# Lending sensors to a neighbouring gateway

*This mechanism has gone. Its code last stood at 06183f1.*

## The problem

The promise check lost 98 sensors of a healthy host when its neighbour died, a minute after a partition had
healed ([finding 5](promise-check.md)). The guess was that the neighbour had adopted them after the heal. A run in
one process confirmed it, and showed that it was the mildest case. All figures here are from `drift` with three
gateways of about 2,000 sensors each, one seed, at f3e15b4 unless a commit is named. A *cut* gateway runs, but no
station hears it.

| the middle gateway | what happened |
|---|---|
| Cut for 5 rounds | Neighbours took 270 sensors, and still held 72 eight rounds after the heal |
| Cut for 52 rounds | It called its sensors back as fast as the neighbours adopted them. They never held more than 513 of 1,946, and most verdicts took about 20 s or more |
| Off for 52 rounds | Neighbours held 1,695 at the end, and 1,654 thirteen rounds after its return. 181 were unreached |
| Off for 20 rounds | Three of the eleven rounds after its return were incomplete |

So there were four faults. An offer outlived the outage. A cut gateway fought for its sensors. Hand-back went one
order at a time, from the leaves. And adoption had no brake: unanswered guests piled up until orders for them took
the neighbours' own rounds.

## Options for the hand-back

| design | result |
|---|---|
| Only withdraw the offer, and wait longer before the first | Passes the check's 75 s partition, and nothing longer. Not built alone |
| Sensors refuse a stranger while they hear their parent | Not built. Twigs go on hearing their parents for many rounds after the gateway dies, so this would need a bit in every report |
| Home calls each guest, leaves first (f3e15b4) | Above |
| Guests keep their own route, and go home on one flooded order (60c4b3c) | All home one to three rounds after the return. But the flood ran out of bells, and those it missed were relays at home: 387, 956 and 1,892 sensors unreached for a round, with 838, 1,469 and 1,946 lent |
| **The same, with a round's notice** | A round slower. The flood has a second round to finish, and all change trees together: 7, 160, and 188 or 356 unreached, with as many lent |

The own route costs a guest one more `Route` in flash. It is of use only if the home tree is unchanged, so a
gateway that no station has heard for two rounds stops repairing, and takes every gap for a loan.

That was not enough where the gateway's inner relays had been out too. It blamed those that woke late, and hung
their lent children elsewhere, with orders that it could not deliver. A run of the promise check lost 70 sensors
in the round of such a return, and six of nine runs in one process lost 50 to 202. Now no relay above a lent sensor
is moved, and there is no recall while more than 24 would come home to a changed place. The worst of the nine is
28. In one of them the recall never came, and the guests were fetched one by one.

What remains of the dip is not the flood. A relay that has been away is *quiet* at its parent, which gives it three
polls in place of 14. In the one case traced, a gateway gave up on a returning limb for that reason, for one round.

## Options for adoption

| design | adopted of 1,946, in 52 rounds |
|---|---|
| 48 a round by sensor number, no brake | 1,695, with late and incomplete rounds |
| The same, only while four passes fit, and 48 unanswered at most | 1,108 to 1,277. Every round exact |
| Nearest to the gateway first, only while four passes fit | 1,653 to 1,943. A 300-sensor strip stopped 14 short |
| **Nearest first, while a repair still fits** | All. The strip too |

Sorting by number had been an accident. For one of the two neighbours it meant farthest first, so its trunk was
20 hops deep with 437 guests.

An offer cannot be withdrawn in the round in which the outage ends, as the orders are already out. So a gateway
calls 8 strangers, and 48 only once one has answered. That also spares the border relays when the strangers are
dead.

## Wrong guesses

- I first recalled as soon as the gateway was back. After a long outage its inner relays have lost the clock, and
  guests went home to nothing. It now waits until nine in ten have a path.
- I then required that the gateway hear some sensor before it recalls. With every sensor lent, it never did.
- I thought that the 245 sensors missing after a short outage hung below an adopted relay, and made probes spare
  relays. All 11 guests were leaves. The cause was a limb that had stopped waiting for calls, and I took the rule
  out again.

## Hand-backs that lost a subtree

One seed of `benchmarks.outages` lost 440 sensors for a round as they came home. To see how rare that was, I took the
middle gateway's power for 12, 25 and 50 rounds on seeds 600 to 659. Of these 180 hand-backs, 7 lost more than 1% of
the site in a round, and the worst lost 500. Each row adds to the last one that was kept.

| change | over 1% | sensor-rounds unreached | kept |
|---|---|---|---|
| None (a72243a) | 7 | 39,828 | |
| A quiet limb gets 7 tries in place of 3 | 5 | 38,868 | yes |
| The gateway is told who is due, and fetches those that do not come (25569f1) | 5 | 38,095 | at first |
| Two rounds of notice in place of one | 6 | 40,547 | no |
| Each neighbour gives notice once its own orders have arrived | 16 | 44,631 | no |
| All wait one round for their orders (c9174c0) | 1 | 38,989 | no |
| The same, without the fetching | 1 | 39,112 | no |
| Neighbours prepare as soon as the gateway answers, without the fetching | 2 | 37,592 | yes |
| No recall while a large relay is unheard | 1 | 37,253 | yes |

I guessed that the notice ran out of time, and built two cures for that. Neither helped. Traces showed four causes:

- A returning limb's three polls fell into its own five-frame reply, when it cannot listen.
- A neighbour's own sensor hung below a guest. Its order and the guests' notice rang the same bell in both rounds, and
  drowned each other, so the guests below it were never told.
- A guest was unheard in the round of the recall, and at home it was a relay for hundreds.
- Both neighbours adopted the same guest, and the second took it from above its children. A guest with children now
  refuses another gateway. That mends the last case of the table.

Waiting for orders did harm because the two neighbours then handed back in different rounds, and one's guests came
home below the other's. The fixed wait avoided that, but broke the tested three rounds for a hand-back. The round
between a gateway's first answer and its recall was already there to be used.

The causes were found on these seeds, so [the current figures](../docs/measurements.md#outages) are from others.

## A relay that misses its notice

Fresh seeds still had one such hand-back in 180, which lost 438 sensors for two rounds. A notice goes by radio, so no
number of cures for its causes would end this. The home gateway has to mend the gap. To have cases to judge by, I made
one or three large relays ignore their notice, on seeds 800 to 815 with 25 rounds away (`benchmarks.handbacks --deaf`).
Each cell is the hand-backs over 1%, of 16, and the worst loss in a round.

| home gateway | one deaf relay | three |
|---|---|---|
| Waits for the stations to say that it is no longer hosted (e2dfced) | 12; 719 | 16; 904 |
| Is told who is due, and bypasses the missing | 12; 718 | 16; 891 |
| Is told, and calls them back into their places, as in 25569f1 | 2; 230 | 6; 342 |
| The same, and a guest without a parent listens at more bells | 2; 229 | 5; 324 |
| The same, with orders that may not be refused | 0; 7 | 2; 81 |
| **Is told, and bypasses the missing, with orders that may not be refused** | 0; 5 | 2; 76 |

I had dropped 25569f1 because it gained nothing, and blamed the timing. A trace of one relay showed the real cause: it
heard its whole order, and refused it. Orders to a hosted sensor are polite, and one with children declines them. Once
those that are due home no longer count as hosted, the ordinary repair does as well as a special one. The extra bells
then changed nothing, and went too.

On seeds 1000 to 1063, with no deaf relay, none of 192 hand-backs lost more than 20. On two later sets of 192 the
worst were 54 and 53. With one deaf relay, 1 of 64 fresh seeds still lost over 1%, which I did not trace.

## Guests that reboot

The [promise check](promise-check-machines.md) restarted a host while its gateway was off and its sensors were lent.
They needed 21 rounds from the gateway's return, at about 100 a round, and the run failed the rule for rejoining. Each
had booted with its borrowed route. Its host had given it up, and at home it could not pass a wake-up to its own
children, so all were fetched one hop a round.

The rule also counts the 16 rounds in which the gateway was off, so I first meant to change the rule. But the recovery
was slow by any rule. A guest that has lost the clock now goes back to its own place.

| rounds from the gateway's return until 99%, in one process | reboot 16 rounds before it | 5 before it |
|---|---|---|
| The borrowed route is kept (a15c988) | 18 | 24 |
| Home after a reboot | 9 | 7 |
| **Home after any loss of the clock** | 9 | 7 |

The price is that neighbours take the rebooted sensors back about 7 rounds later. In the first case, 1,612 were unreached
at the gateway's return in place of 1,076.

## A death that looked like a loan

The promise check paused every station for four rounds, and a relay died meanwhile ([finding 16](promise-check.md)).
Its gateway, heard by nobody, took the gap for a loan. By the time that it repaired, the subtree had lost the clock. In
one process, 498 sensors were unreached for two or three rounds after the stations' return, and a few for four more.

Adoption spreads from the border one hop a round, so a top with no foreign or lent neighbour cannot have been adopted.
Repairing every such gap cured this, but broke long loans: a neighbour adopted 312 of 413 where it had taken over
90%. The rule now holds only for gaps of more than 24, and while at most 24 are lent. The same cases then lose only the
dead relay. A relay that dies in the middle of a large loan, or that borders another mesh, still waits.
