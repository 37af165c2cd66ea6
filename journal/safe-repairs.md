# Repairing once the round is decided

*This mechanism has gone. Its code last stood at 06183f1.*

## The problem

With a reboot a round, the built-in bridge covered 0.9958 where the reference site `faults` covers 0.9995
(`benchmarks.reboots`, seeds 100 to 131). Its trunk is 13 to 16 levels high, and it seldom has a
[wide query](wide-query.md). I traced the rounds of 12 seeds that lost over 250 sensors. In about half, the gateway made no
repair, or no second one, with 15 to 23 s left. It kept that time for queries that the station might ask. Mostly the
station asked none, and the round ended.

## Options

The gateway cannot know whether its Answer decides the round, but the station does. So an Answer says that a repair was
put off, and a station that has decided allows it. The station keeps the deciding Answers, and uses them unless the new
ones decide with more sensors. A new leader lacks those, but has the Answer that the gateway repeats as it starts to mend.

| rule | seeds 100 to 131: coverage | seeds below 0.995 | not exact | seeds 200 to 263: coverage | below | not exact | p99, s |
|---|---|---|---|---|---|---|---|
| Keep the time (7223836) | 0.99580 | 10 | 0 | 0.99623 | 14 | 0 | 21.1 |
| Take the risk for 2% of the mesh, as for 8% | 0.99652 | 4 | 1 | | | | |
| **Allowed by the station, if a pass and a quarter still fit** | 0.99699 | 4 | 1 | 0.99725 | 6 | 1 | 23.0 |
| Allowed by the station, if the repair can start at all | 0.99750 | 3 | 1 | 0.99783 | 4 | 1 | 23.8 |

The last covers most, but in 8 of 3,200 rounds the verdict came after 29.2 s, mostly after a repair that gained nothing.
That leaves no slack for saving it, so I took the third. The second is `_RISKED_PART` at 50, and the last is
`Budget.last_chance` in place of the allowed repair's limit.

## What it cost, and what else it gave

- The bridge's p99 verdict is 2 s later, and its share of raw is 10.97% in place of 10.93%.
- 2 of 11,520 rounds were `incomplete`, against none. I traced one, under the last rule. It had no allowed repair: an
  ordinary one during 30% loss ran until 20 s. An earlier repair changes every later tree, so this may be chance.
- On 96 seeds of `faults`, 7 rounds lost over 300 sensors in place of 13. None was `incomplete`, and the bytes, the
  worst-off life and the p99 were unchanged. On 96 fresh seeds it was 12 against 16 at e2dfced, but the mean coverage
  was the same, and one seed fell to 0.9939 where the old code's least was 0.9962. That seed lost 3,489 sensors in one
  round of 30% loss, in an ordinary repair that blamed live relays. The two runs first differ there by one sensor.
- On three strips with 33 or 34 levels of trunk, a dead relay's 151 to 175 sensors were back in the second round after its
  death, but for 5 in one. Before, all still lacked then.

## A wrong step

I first let each decided step replace the kept Answers. A gateway whose repair spoilt its Answer then dropped out of the
verdict altogether, as the others decided without it. The test for that case found it.
