# The report's opening: fewer sentences, each checked

The opening had grown a sentence for each complaint, and its template worked several of them out by itself. Testers found them false in ordinary cases.

| it said | the truth | now |
|---|---|---|
| 240 sensors were lost for 61 minutes | 34 were, and 206 others for one round | Deleted. The table of gaps gives those lost throughout, and the most at once |
| Monitoring stopped at the period's start | It had stopped before | The time is given only if it lies within the period |
| Sensors read beyond a limit "beginning with" one at the period's start | It had been beyond for weeks | Deleted. It counts the exceedances, and those that began before |
| Sensors "had been" beyond a limit | They were beyond when last read | "that passed a limit", which holds either way |
| Some batteries are dead | They died after the period | Said only if the period has the newest round |
| So many gave no reading at the end, since some time | An outage had followed | The last exact verdict's time and count |
| Monitored for 0.00% | A late logger's verdicts covered the rest | Each round counts by its fullest verdict |

`report/facts.py` now gathers a period once, and both the opening and the tables are written from that.

## The gravest alarm

A deck gauge 1.2 d beyond its limit was called graver than five hangers 26 d beyond theirs. Limit alarms went by their severity, which was 1 for both, and then the newer came first.
Ranking those two by their overshoot would have left its twin: any limit that was passed by one d came before any outlier, however far out. So there is one measure for both kinds, in multiples of d, and
only `low_low` and `high_high` come before it. A channel without a d had counted as infinitely far out, which made the same tie. It now counts in tenths of the range between its limits. The built-in bridge has that ratio, and
I have no better ground for it.

I considered deleting the sentence. It is the one that an owner acts on, so it stays, and the report's glossary gives its rule.

## The check

`tests/web/test_report_opening.py` plays seeded logs, with a late logger, outages and acknowledgements, and writes the opening that the exported tables call for. A sentence that it does not know fails it. 70 seeds of
seven periods each agree. It has no slow gauges, shelves, resets or batteries, which have tests of their own, and it checks the gravest's rank only among the outliers that are still listed.

The new facts cost little. A report on seven days of 6,000 sensors took 5.5, 5.5, 3.5 and 5.9 s, in turn with 5.5, 5.3, 3.5 and 4.7 s for the old one, on a fully loaded machine.
