# Leaving a region alone

*This mechanism has gone. Its code last stood at 06183f1.*

## The problem

The promise check had only lost hosts with whole meshes. When it lost one whose sensors belong to other hosts'
gateways, rounds after the return dropped up to 1,701 sensors with no fault in force, and 1,718 were still
unreached 30 rounds later ([findings 10 and 11](promise-check.md)).

A gateway treated a dead region as many dead relays. It blamed 24 a round, hung their children elsewhere, and
spent each round calling them. So every verdict took 25 to 28 s, and a gateway that overran was dropped from the
counts. When the region came back, its sensors had routes that the gateway no longer used.

## Telling a region from scattered failures

Leaving a gap alone is right for a region, and wrong when one sensor in thirty dies: the sensors behind those are
alive. The gap's size does not tell, as both are thousands. One process, one seed, 6,000 sensors:

| rule | a fifth of `drift` off for 10 rounds: verdicts after 20 s, and rounds to 99% | 200 scattered deaths on `steady`: live sensors unreached after 3 rounds |
|---|---|---|
| Always repair | 17 and 8 | 5 |
| More than 12 causes for two rounds, or a large gap for three | 2 and 3 | 1,424, and 1,066 after 18 rounds |
| Stop when the orphans prove silent too | 4 and 7 | 5 |
| **By the survey** | 1 and 4 | 5 |

I had all but finished the second rule, and every test passed. It failed a test that I wrote last, for the case
that it was meant to leave alone. The third is the most honest evidence, but a repair's calls mostly run out of
bells before they count as silence, so it took three or four rounds of damage to collect. It was not kept.

The survey gives two measures at once. A gap's *tops* are its sensors whose parents were heard.

| gap | tops | silent share of the tops' testable neighbours | share of the gap with a heard neighbour |
|---|---|---|---|
| A host's sensors, on `drift` and the bridge | 31 to 152 | 0.29 to 0.42 | 0.12 to 0.33 |
| One sensor in 30, 8 and 4 | 150 to 501 | 0.03, 0.11, 0.20 | 1.00, 1.00, 0.73 |
| One or two relays | 1 or 2 | 0 | 0.17 to 0.63 |

The limits are 13, 0.25 and 0.5. The judgement is made again each round, so a wrong one ends when the gap changes.

`python -m benchmarks.outages --rules` plays the rule against two rivals on the built-in bridge, which I had not
looked at. Always repairing took 3 and 5 rounds to recover where this takes 2, with two late verdicts each time.
Counting tops alone took 8 rounds for scattered deaths where this takes 2.

## What a gateway does in an outage

- It calls dark sensors only through their own parents, with back-off and wake-ups. One that knocks is alive, and
  is moved.
- It makes no repair before the verdict until 8 rounds after the end. The last call carries the same orders at
  about the same rate, and cannot cost a verdict. A large gap elsewhere is
  [the exception](#a-death-near-an-outage).
- After six calls the outage is taken to be for good, and sensors are tried through other neighbours.

## What an outage leaves behind

Judging afresh each round went wrong at the end of an outage. Relays that have lost the clock are scattered, so the
gateway went back to blaming 24 a round. It soon owed 480 orders, of which a mail carries 200, and in one paced run
242 sensors dropped out again. Now, for 16 rounds after a region or the gateway itself was out, any gap with 13
tops is left alone. That run then drops none, and the worst of 21 is 31. Real scattered deaths in that time wait.

## What is still slow

- The first round of an outage often looks like one or two dead relays, since the twigs had already reported. Its
  repair is wasted, and that verdict takes about 25 s.
- When the gateway itself was away, sensors that lost the clock return a layer at a time: 8 to 13 rounds.
- After 750 scattered deaths, 477 live sensors are still unreached 14 rounds later. It was the same before.

## A seed that the change exposed

One seed in 557 of the fault simulation never recovered: an 18-hop trunk in 20 s rounds, with no time for mail in
any last call. Orders went out every seventh round at best. A wake-up came too late in that round to be sent, and
the next call came after the woken sensor had lost the clock again.

Making every late mesh call twice fixed it, but a repair makes a round late, so a mesh with many absent sensors
then repaired for ever, at 21 s a verdict. Only rounds that are late without a repair now count.

Then 3 of 1,872 fresh seeds failed to recover, all with `classic`, where every node is trunk. Two failed at f3e15b4
as well.

| seed | cause | change |
|---|---|---|
| 51175 | Two neighbours of a sleeper always sent their wake-ups together, on the one frequency that it scans | Every other mail omits a wake-up that would jam another. This holds for all protocols |
| 50738 | A woken sensor knocked, but its neighbours were busy at the first door bell and asleep at the second | In `classic`, a node that has had its last call still listens at its door bells |
| 50351 | A gateway with 137 limbs at 15% loss came to poll the last after they had stopped listening | `classic` waits 24 polls in place of 14. With 48 it recovered in 5 rounds in place of 9 |

The last two changes made the `classic` baseline dearer, which flatters the detector. On the bridge its worst-off
life fell from 4.73 years to 4.28, and at 2,000 sensors from 3.78 to 2.85. `packed`, the real rival, is unchanged.

A fourth kind, a twig phase that only grows, is in [replanting.md](replanting.md).

## A death near an outage

At first no repair at all came before the verdict in those rounds. The promise check then lost 943 sensors on `faults`,
three rounds after the stations' own outage. Played in one process, that round lacked 365. With no station up, a gateway
took 13 missing sensors for a loan, and so for an outage. A relay with 359 below it died later, with 24 s to spare, and
was left until the round's end.

| repair before the verdict, if more than 24 are missing below fewer than 13 tops, and | result |
|---|---|
| Always | Verdicts came after 15 s while a third of a mesh was out, which a test forbids |
| Only while no sensor is dark | The case still fails if the 13 are scattered, as they are then darkened |
| **Only if no top has a dark neighbour. And up to 24 seeming loans make no outage** | Both pass |

On ten seeds of six cases of `benchmarks.outages`, the last rule changed no relapse. It made 2 of the 60 recoveries a
round shorter and none longer, and 19 verdicts came after 20 s in place of 17. All were exact.
