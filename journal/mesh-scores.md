# The mesh's scores for 0.3.0

Each row is one `oddspan run` of a [reference site](../docs/measurements.md#reference-sites), with default settings, at fa658dd. The lengths are those of
[the earlier table](planned-mesh.md#scores). A cell is settled coverage, share of raw and the worst-off sensor's years. No verdict was wrong.
"Earlier" is that table's figure for the same mesh: 5b05740 for grown trees, and 9a225f8 for `steel`, which gets the planned one.

| site, seed | earlier | fa658dd | rounds not exact |
|---|---|---|---|
| `field`, 1 | 0.99996, 15.8%, 6.5 | 0.99995, 16.0%, 5.4 | 0 |
| `field`, 2 | 0.9982, 17.2%, 4.3 | 0.9996, 17.9%, 3.6 | 0 |
| `field`, 3 | 0.99992, 16.9%, 4.0 | 0.9998, 17.5%, 4.5 | 1 |
| `steel`, 1 | 0.99972, 16.5%, 2.1 | 0.9978, 17.3%, 3.2 | 1 |
| `steel`, 2 | 0.99955, 15.0%, 2.2 | 0.9986, 15.9%, 2.9 | 0 |
| `steel`, 3 | 0.989, 13.6%, 2.4 | 0.989, 14.5%, 3.0 | 6 |
| `steel-fades`, 1 | 0.912, 40.8%, 1.2 | 0.943, 36.1%, 1.5 | 2 |
| `steady`, 1 | 1, 11.9%, 8.5 | 1, 11.9%, 8.5 | 0 |
| `drift`, 1 | 1, 13.4%, 6.4 | 1, 13.4%, 6.4 | 0 |
| `faults`, 1 | 0.99997, 14.1%, 6.3 | 0.9979, 14.2%, 5.7 | 1 |
| `fades`, 1 | 0.99946, 16.2%, 2.2 | 0.9993, 16.4%, 2.2 | 0 |
| `field-fades`, 1 | 0.922, 42.5%, 1.0 | 0.888, 45.0%, 1.3 | 14 |
| `decay`, 1 | 1, 12.6%, 5.8 | 1, 12.6%, 5.3 | 0 |
| `outage`, 1 | 0.990, 16.3%, 4.6 | 0.990, 16.2%, 4.6 | 240, in the outage |
| `outage-2`, 1 | 0.9954, 15.2%, 1.4 | 0.9954, 15.2%, 1.4 | 0 |

`faults` and `steel` 1 each lose one round that ends with readings in doubt, which is nearly all that they lose. `faults` scores the same with 0914620
undone. The causes of those two rounds, and of the lower coverage of `field-fades` and `steel` 2, were not traced. Shorter lives on grown trees are
like those measured for [the further beacons](bugs/one-working-link-slow-to-rejoin.md).

## After the two fixes of beacons

These are the fixes for [added sensors](bugs/many-added-sensors-join-slowly.md) and for [a mesh that was long blind](bugs/long-blind-planned-mesh-woke-slowly-open.md).
`steel-fades` gives 0.949, 35.7% and 1.3 years. `field-fades` was not played to its end. In the other 13 runs, `radio.csv` is the same to the byte.

## After the takeover

[That fix](bugs/planned-standby-never-took-over-open.md) changed only the planned mesh, and was undone. A first form also sent a sensor straight to its only gateway, after it had overheard
a hail over a link that the planner leaves out. That form scored as follows.

| site, seed | first form | rounds not exact |
|---|---|---|
| `steel`, 1 | 0.9999, 17.1%, 3.5 | 0 |
| `steel`, 2 | 0.986, 16.8%, 2.4 | 1 |
| `steel`, 3 | 0.9997, 14.4%, 2.8 | 0 |
| `steel-fades`, 1 | 0.920, 38.8%, 1.1 | 3 |

Two rows were worse, so the rule was made to need a second gateway, and no new rule applied to a site with one and no revision. The full rows were not played again.
The first 50 rounds of `steel-fades` give the same bytes and coverage as before the fix.
