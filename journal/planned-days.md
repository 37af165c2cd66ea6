# Whole days, before and after the new trunk, safety net and delivery

The changes in planned-trunk.md, planned-safety-net.md, planned-broods.md and planned-prices.md were each judged by short runs and quick days. This is what they gave together
on seeds that nobody had seen, with every verdict checked. None was wrong. "Before" is the commit "Let the checker's receiver end quietly while it dawdles", and "after" is
"Give the figures of the simulator, the report and catching up". Both play the planned mesh, once each.

Cells are settled coverage, share of raw, the worst-off sensor's years, and the rounds that are not exact. The storms, `faults`, `decay` and the outages are 240 to 600 rounds, which understates life.

| site and seed | before | after |
|---|---|---|
| `traffic` 7101 | 0.9943, 14.8%, 3.2, 11 | 0.9994, 15.7%, 3.1, 1 |
| `traffic` 7102 | 0.9979, 15.4%, 3.0, 1 | 0.9998, 15.8%, 2.8, 0 |
| `traffic` 7103 | 0.9978, 16.0%, 3.1, 3 | 0.9993, 17.0%, 3.6, 1 |
| `hot` 7101 | 0.9768, 18.3%, 2.9, 24 | 0.9949, 18.0%, 2.8, 15 |
| `hot` 7102 | 0.9408, 20.9%, 2.4, 108 | 0.9809, 21.3%, 2.3, 52 |
| `storms` 7101 | 0.9419, 21.6%, 1.8, 62 | 0.9547, 20.4%, 2.3, 64 |
| `storms-2` 7101 | 0.8860, 19.1%, 2.2, 18 | 0.9312, 20.5%, 1.8, 15 |
| `field` 7101 | 0.9995, 13.9%, 4.2, 0 | 0.9946, 15.0%, 4.4, 4 |
| `field` 7102 | 0.9986, 14.0%, 4.0, 4 | 0.9992, 14.8%, 5.3, 4 |
| `steel` 7101 | 0.9915, 15.3%, 3.0, 5 | 0.9998, 15.3%, 3.3, 0 |
| `steel-fades` 7101 | 0.9175, 34.7%, 1.6, 21 | 0.9964, 20.9%, 2.3, 7 |
| `steady` 7101 | 1, 10.9%, 9.8, 0 | 1, 10.9%, 10.7, 0 |
| `drift` 7101 | 1, 12.3%, 4.4, 1 | 1, 12.0%, 7.4, 1 |
| `faults` 7101 | 0.9882, 13.0%, 3.5, 2 | 0.9976, 13.2%, 3.1, 1 |
| `fades` 7101 | 0.9988, 21.1%, 2.2, 2 | 0.9994, 19.8%, 3.0, 3 |
| `decay` 7101 | 0.9936, 19.5%, 1.6, 0 | 0.9953, 20.4%, 2.0, 2 |
| `outage` 7101 | 0.9998, 18.7%, 5.8, 241 | 0.9999, 14.3%, 5.3, 241 |
| `outage-2` 7101 | 0.6322, 15.5%, 4.3, 0 | 0.9845, 12.0%, 3.2, 0 |

Grown trees gave 0.99998 on `faults`, 1 on `decay`, 0.9896 on `outage` and 0.9932 on `outage-2`, with the same seed.

## What the quick days got wrong

Quick days gave `traffic` 6.1 years and `field` 8.4. Real days give about 3 and 5, so on links that follow distance the work bought coverage and no life.
The cost is spread widely: on `steel` the 50th worst sensor spends four fifths of what the worst does. Quick days had themselves fallen to 4.4 and 5.8 years while idle escorts were
switched on, which is the first thing to look at. Keep no further change for its quick day alone.

`field` 7101 lost coverage, and both its seeds now have four rounds that are not exact. That is not traced.

## With sleeping detours, proxies, rehearsed prices and shorter summaries

These are single runs of the commit "Tell fades by the trunk's breaks alone again", on further unseen seeds. No verdict was wrong. The seeds differ from
those above, and two seeds of one site differ by up to a year and a half, so only large changes mean anything. No change had a day by itself.

| site | seed | settled coverage | of raw | years | rounds not exact | p99 |
|---|---|---|---|---|---|---|
| `traffic` | 7201 | 0.9998 | 15.3% | 5.5 | 0 | 20 s |
| `traffic` | 7202 | 0.9998 | 16.6% | 5.4 | 0 | 20 s |
| `traffic` | 7203 | 0.9997 | 16.7% | 6.7 | 0 | 20 s |
| `hot` | 7201 | 0.9963 | 17.6% | 4.5 | 10 | 26 s |
| `hot` | 7202 | 0.9955 | 19.2% | 4.3 | 11 | 26 s |
| `field` | 7201 | 0.9997 | 14.1% | 6.2 | 0 | 20 s |
| `field` | 7202 | 0.9990 | 14.5% | 4.8 | 1 | 20 s |
| `steel` | 7201 | 0.9995 | 15.3% | 5.6 | 1 | 20 s |
| `steady` | 7201 | 1 | 10.8% | 11.0 | 0 | 18 s |
| `drift` | 7201 | 1 | 11.9% | 7.4 | 0 | 21 s |
| `steel-fades` | 7201 | 0.9961 | 19.8% | 2.4 | 6 | 24 s |
| `field-fades` | 7201 | 0.9999 | 17.5% | 2.3 | 0 | 22 s |
| `storms` | 7201 | 0.9561 | 23.9% | 1.8 | 60 | 30 s |
| `storms-2` | 7201 | 0.9591 | 19.2% | 2.3 | 10 | 29 s |
| `faults` | 7201 | 0.9998 | 11.6% | 4.9 | 0 | 18 s |
| `decay` | 7201 | 0.9995 | 15.0% | 3.2 | 0 | 20 s |
| `outage` | 7201 | 0.9899 | 14.5% | 4.7 | 241 | 30 s |
| `outage-2` | 7201 | 0.9951 | 11.0% | 3.6 | 0 | 23 s |

Where links follow distance, life rose by about three quarters. On even links it did not move, and under fades it is no better, as escorts there listen about 40 times a round.
`decay` covered 0.997 over its whole run. `storms` takes more bytes and charge than before, and `outage` covers less. Neither is traced.

The first run of `storms-2` crashed after round 500, as a kept detour led through a sensor that had no route any more. Its row is a second run, with that fixed.
Traces of `hot` and `field`, with 1,500 sensors and 100 rounds, passed the independent audit.

`packed` was played for a day on seed 7101, on the firmware of the first table's "after". On `steady` it gave 0.9985, 12.9% and 3.8 years, against 5.05 years on grown trees.
On `steel` it collapsed: 0.66, 113% and 0.85 years. So it is not yet the strongest rival that this firmware could give, and no ratio to it should be claimed.

## The days of 0.4.0

These are single runs of f1d7c9ce, on further unseen seeds. After it the firmware changed only by renames and fixes of crashes. No verdict was wrong, and no change had a day by itself.
The table above lacks `fades` on seed 7201, which gave 0.9985, 19.2% and 2.2 years.

| site | seed | coverage | of raw | years | rounds not exact | verdict, p99 |
|---|---|---|---|---|---|---|
| `traffic` | 7311 | 0.9998 | 16.7% | 5.6 | 0 | 20 s |
| `traffic` | 7312 | 0.9994 | 16.2% | 4.2 | 0 | 20 s |
| `traffic` | 7313 | 0.9999 | 16.2% | 6.1 | 0 | 20 s |
| `hot` | 7311 | 0.9970 | 19.0% | 4.2 | 6 | 24 s |
| `hot` | 7312 | 0.9977 | 18.4% | 3.8 | 5 | 24 s |
| `steel` | 7311 | 0.9893 | 18.4% | 4.6 | 2 | 21 s |
| `field` | 7311 | 0.9999 | 14.2% | 7.4 | 0 | 21 s |
| `field` | 7312 | 0.9998 | 14.3% | 7.7 | 1 | 21 s |
| `steady` | 7311 | 1 | 10.8% | 12.5 | 0 | 18 s |
| `drift` | 7311 | 1 | 12.0% | 7.3 | 0 | 21 s |
| `fades` | 7311 | 0.9962 | 18.3% | 3.7 | 8 | 25 s |
| `steel-fades` | 7311 | 0.9958 | 21.3% | 3.3 | 8 | 23 s |
| `field-fades` | 7311 | 0.9993 | 17.8% | 4.1 | 1 | 24 s |
| `faults` | 7311 | 0.9996 | 11.8% | 4.9 | 0 | 21 s |
| `decay` | 7311 | 0.9995 | 15.2% | 3.5 | 0 | 20 s |
| `storms` | 7311 | 0.9178 | 33.3% | 1.7 | 62 | 30 s |
| `storms-2` | 7311 | 0.9399 | 19.8% | 2.3 | 22 | 30 s |
| `outage` | 7311 | 0.9999 | 13.8% | 6.0 | 241 | 30 s |
| `outage-2` | 7311 | 0.9955 | 11.4% | 3.7 | 0 | 22 s |

`field` and `steady` gained life. `traffic` and `hot` did not, and `traffic` 7312 is the shortest of its last six days. `storms` looks worse, but that is its seed: e8101b75 gives 0.893, 33.4% and 1.6 years on it.

**`steel` lost 1% of its readings.** It was sound until the rain. From round 2,167 to 2,197 most rounds lacked about 1,720 sensors. From 2,272 to 2,353 they lacked 300 to 1,400,
and hundreds again from about 2,630 to 2,740. Our guess is schedules that were planned from what was measured in the rain. It is not traced, and has no test yet.

`packed` played ab36afc6, which lacks the last changes to the planner, so the ratios may flatter the detector a little. It no longer collapses.

| site | seed | coverage | of raw | years | rounds not exact | verdict, p99 |
|---|---|---|---|---|---|---|
| `traffic` | 7311 | 0.9998 | 20.6% | 3.9 | 0 | 16 s |
| `traffic` | 7312 | 0.9996 | 19.3% | 3.4 | 0 | 16 s |
| `traffic` | 7313 | 0.9998 | 20.2% | 4.6 | 0 | 16 s |
| `steady` | 7311 | 1 | 12.3% | 4.3 | 0 | 14 s |

The manual's tables of four protocols, of unlike sites and of outages were of grown trees. They were removed and not measured again; docs/measurements.md at e8101b75 has them.
