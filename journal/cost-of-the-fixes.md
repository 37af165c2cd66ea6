# What the fixes since 0.4.0 cost

Each cell goes from 0.4.0's published figure to that of 699f8703, on the same site and seed. [Measurements](../docs/measurements.md) has the method.
Any change to the mesh shifts the random draws, so a small difference in one row means little.

| site | seed | coverage | of raw | years |
|---|---|---|---|---|
| `traffic` | 7311 | 0.9998 → 0.9997 | 16.7% → 16.9% | 5.6 → 5.8 |
| `traffic` | 7312 | 0.9994 → 0.9996 | 16.2% → 16.1% | 4.2 → 5.2 |
| `traffic` | 7313 | 0.9999 → 0.9998 | 16.2% → 16.5% | 6.1 → 6.0 |
| `hot` | 7311 | 0.9970 → 0.9967 | 19.0% → 19.0% | 4.2 → 4.2 |
| `hot` | 7312 | 0.9977 → 0.9980 | 18.4% → 18.1% | 3.8 → 4.0 |
| `steel` | 7311 | 0.9893 → 0.9997 | 18.4% → 16.8% | 4.6 → 5.8 |
| `field` | 7311 | 0.9999 → 0.9989 | 14.2% → 14.5% | 7.4 → 6.7 |
| `field` | 7312 | 0.9998 → 0.9999 | 14.3% → 14.4% | 7.7 → 6.5 |
| `steady` | 7311 | 1 → 1 | 10.8% → 10.8% | 12.5 → 13.2 |
| `drift` | 7311 | 1 → 1 | 12.0% → 11.9% | 7.3 → 7.8 |
| `steel-fades` | 7311 | 0.9958 → 0.9951 | 21.3% → 21.9% | 3.3 → 3.0 |
| `field-fades` | 7311 | 0.9993 → 0.9988 | 17.8% → 17.7% | 4.1 → 4.0 |
| `faults` | 7311 | 0.9996 → 0.9997 | 11.8% → 11.8% | 4.9 → 4.8 |
| `decay` | 7311 | 0.9995 → 0.9999 | 15.2% → 14.7% | 3.5 → 4.2 |
| `storms` | 7311 | 0.9178 → 0.9680 | 33.3% → 23.0% | 1.7 → 2.9 |
| `storms-2` | 7311 | 0.9399 → 0.9726 | 19.8% → 18.6% | 2.3 → 2.6 |
| `outage` | 7311 | 0.9999 → 0.9999 | 13.8% → 13.9% | 6.0 → 6.0 |
| `outage-2` | 7311 | 0.9955 → 0.9956 | 11.4% → 11.5% | 3.7 → 3.7 |

`field` has lost about a year on both seeds, and `steel-fades` is now at the edge of three years. Neither loss has been traced.

The day of `fades` did not finish. Its stations ran at idle priority on an overloaded machine, and `run` gave up after 1,737 rounds, as they formed no pair.

On seed 9931, a day of `hot` passes 20% of raw on 0.4.0 too. That release gave a coverage of 0.9965, 20.6% and 4.0 years, and 6544b954 gave 0.985, 20.9% and 3.4 years.
That loss of coverage has not been traced, and later commits have not played that seed.

## CPU

Both commits played `steel` and `steady` for 20 and for 120 rounds, three times in turn, on an idle machine.
The four runs took 255 to 279 CPU-seconds on 0.4.0, and 295 to 306 on 699f8703. The median rose by 17%.
