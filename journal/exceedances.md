# Exceedances: only beginnings join

All sensors of a channel share one limit alarm. While a crack kept that alarm up and unacknowledged, two of three overloads made no event, and the
report dated none. The readings were in the saved verdicts, but only as a row for each sensor and round. An owner counts overloads, so each needs one record.

## What is one exceedance

`python -m benchmarks.alternatives.exceedance_rules` counts them in 100 seeded logs, which have overloads, lasting damage, outages and a late logger.

| rule | found | what is wrong with it |
|---|---|---|
| Any reading of a channel beyond a limit continues it | 573 | One crack swallows every later overload. This is the alarm's fault again |
| The same for each side | 925 | It passes the case that was reported, whose crack is low and whose overloads are high. A member that stays high still swallows them |
| One for each sensor and limit | 8,718 | A lorry is hundreds |
| Each sensor's overrun by itself, and those that begin together join | 1,253 | Every outage of over five minutes counts each standing crack again |
| **The same, and missing readings part nothing** | **1,162** | Chosen |

The chosen rule has two known costs. A limit so tight that some sensor passes it anew in every few rounds gives one endless exceedance, which shows only its peak. And a member that stays
beyond keeps its own exceedance open, so its later, larger readings beyond the same limit become that one's peak. Readings beyond a wider limit go to the overload that passed that.

I first wanted an overrun to end only on evidence, after `off_rounds` readings within the limit. In any order of arrival, that needs to know for every sensor when it was read, and a mesh lacks a few in every round.
So evidence is used only along the rounds, which have one order. Everything else is a union of spans of time, which no order or repeat can change. The price is that a late logger's
standing crack counts again if its own records have a hole of over `off_rounds`.

The pause needs the length of a round. `Site.interval_s` depends on the readings file that a station happens to have, and two stations must agree. The shortest of the last three steps between rounds is
in the log itself, and an outage does not stretch it.

A peak first came from a verdict's furthest eight alone, so behind eight cracked members an overload had none, though the feed had saved its values. Every saved value now counts.
They are decoded only when a list has more sensors than values. A mesh would need a further pass for the rest, which was not built.

## Where they are kept

| option | why not |
|---|---|
| As events or notes in the log | A late verdict can move a beginning, and saved events never change. Old logs would have none, and a station of 0.4.1 could not save them |
| In the alarms' index | That is in memory, and would grow with the years. A fault in it would stop the alarms |
| Worked out for each request | An overrun can have begun years before the period |
| **A cache of their own on the disk** | Chosen. The log and the wire do not change |

These options were reasoned, and not built. A burst's row only grows, so a batch folds its overruns into it. Only when a late reading moves a beginning is a burst made again from all its overruns.

## Checks

`harness/overloads.py` computes the same from all readings at once, sensor by sensor. 400 seeds agree, both filed in random batches and filed at once. Without the remaking of bursts, 11 of
the first 40 seeds fail, and without the rule for missing readings 17 do.

## Figures

`python -m benchmarks.exceedances`, once, on a machine that was fully loaded with other work. The site has 6,000 sensors, five standing cracks, and 20 overloads a day of 200 sensors each.
The commands' times include about 1.2 s to start and to load the site.

| | 1 day | 30 days | 1 day, with 1,000 sensors hovering at the limit |
|---|---|---|---|
| filing the whole log | 0.6 s | 8.5 s | 3.3 s |
| the file | 0.1 MB | 1.8 MB | 5.2 MB |
| opening and checking it | 1 ms | 6 ms | 42 ms |
| the dashboard's page | 17 ms | 15 ms | 8 ms |
| export of all | 1.3 s | 1.7 s | 1.7 s |
| the same from a folder without the file | 1.7 s | 9.4 s | 4.8 s |
| report of the last day | 2.0 s | 2.9 s | 3.4 s |
| report of all | 2.2 s | 11.2 s | 3.4 s |

The hovering sensors are the worst case that I found: each brief passing is a row, so that is 1.9 GB a year until the limit is mended. Rounds without a reading beyond a limit are not decoded.
