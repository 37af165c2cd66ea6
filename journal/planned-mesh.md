# The planned mesh, and where it is the default

## The problem
[Grown trees fail](mesh-diagnosis.md) where links follow distance: on `steel` they cover half of the sensors, at two to three times the bytes of raw
collection. The first release's planned tree was cheap on any shape, but trusted the survey and had no second way.

## The options
| design | evidence | verdict |
|---|---|---|
| Mend the grown tree | Three patches changed nothing. Hubs lose 97% of the offers that they could hear | no |
| Local prices, as in RPL | 0.62 to 0.76 of `steel`, in a model | not built |
| **The gateway plans from a census, and sensors fall back without it** | 0.9995 and better, in a model | built: [the rules](../docs/mesh.md) |

I left the model in three places.

| the model | built instead | because |
|---|---|---|
| A value counts only on the first way tried | It counts only at the aggregator whose list has it | A copy may then take any way, and a label is a few cluster numbers |
| Each aggregator has a planned detour, which a gap switches on | A report takes the fallback in the same round, and the gateway mends the trunk | No second pass is needed, and no plan has to be right about the detour |
| Each cell keeps a good frequency | Every cell hops | Not tried yet. The model puts it at over a year on `field` |

Three parts have entries of their own: [second ways](planned-backups.md), [delivering a schedule](planned-delivery.md) and
[the planner's prices](planned-prices.md).

## Scores
Settled coverage, share of raw and years, in runs of 840 rounds after 240 of warm-up; the sites with faults and fades play 600, `decay` and `outage` 360, and `outage-2` 240. No verdict was wrong.
Traces of 130 rounds of `field` and of `steel` at 67af683, on a fresh seed, passed an independent audit of the radio's rules.

| site, seed | 5b05740 | 67af683 | 9a225f8 |
|---|---|---|---|
| `steel`, 1 | 0.455, 292.9%, 0.5 | 0.9978, 16.5%, 2.1 | 0.99972, 16.5%, 2.1 |
| `steel`, 2 | 0.487, 233.7%, 0.5 | 0.9979, 15.2%, 2.1 | 0.99955, 15.0%, 2.2 |
| `steel`, 3 | 0.516, 188.5%, 0.5 | 0.9983, 13.5%, 2.1 | 0.989, 13.6%, 2.4 |
| `steel-fades`, 1 | 0.360, 273.6%, 0.5 | 0.918, 37.9%, 1.3 | 0.912, 40.8%, 1.2 |
| `field`, 1 | 0.99996, 15.8%, 6.5 | 0.99953, 14.4%, 2.9 | 0.9983, 14.4%, 2.9 |
| `field`, 2 | 0.9982, 17.2%, 4.3 | 0.99989, 14.9%, 2.9 | 0.99994, 14.9%, 2.5 |
| `field`, 3 | 0.99992, 16.9%, 4.0 | 0.99995, 14.3%, 2.8 | 0.99995, 14.4%, 2.8 |
| `steady`, 1 | 1, 11.9%, 8.5 | 1, 11.3%, 4.8 | 1, 11.3%, 4.8 |
| `drift`, 1 | 1, 13.4%, 6.4 | 0.9983, 12.8%, 2.9 | 1, 12.8%, 3.0 |
| `faults`, 1 | 0.99997, 14.1%, 6.3 | 0.9933, 13.2%, 3.3 | 0.9907, 13.7%, 2.4 |
| `fades`, 1 | 0.99946, 16.2%, 2.2 | 0.954, 23.2%, 1.5 | 0.937, 24.1%, 1.3 |
| `field-fades`, 1 | 0.922, 42.5%, 1.0 | 0.9960, 21.8%, 1.4 | 0.9930, 21.6%, 1.5 |
| `decay`, 1 | 1, 12.6%, 5.8 | 0.816, 62.7%, 0.7 | 0.854, 58.8%, 0.7 |
| `outage`, 1 | 0.990, 16.3%, 4.6 | 0.99974, 19.6%, 5.4 | 0.99974, 19.6%, 5.4 |
| `outage-2`, 1 | 0.9954, 15.2%, 1.4 | 0.626, 16.6%, 2.5 | 0.626, 16.6%, 2.5 |

At 67af683 each `steel` run lost one whole verdict, which was nearly all that it lost. Forcing a call in each of 2,052 rounds, on small
meshes with 10% loss, showed why. A sender whose call had arrived, but not its acknowledgement, went on offering it, and was deaf to the
reply. Listening between offers cut the late passes from 83 to 3, and those that lost sensors from 98 to 65. In the two of those that I
read, the child was still busy in the fallback when its call came.

That fix did not make the table better throughout. Two `steel` seeds and `drift` gained. `steel` 3, `field` 1, `faults` and the three sites with
fades lost, and I have not traced why. A few bad rounds decide each row, and any change reshuffles them. I kept the fix, as the deadlock is certain.

Fresh seeds were played in one process, with a sample of the verdicts checked. These leave out 240 rounds of warm-up:

| three seeds of | 67af683, to round 960 | 9a225f8, to round 720 |
|---|---|---|
| `steel` | 0.99950, 0.99979, 0.99983; 14.8 to 17.3%; 2.6 to 2.9 years | 0.99974, 0.99992, 0.99998; 15.0 to 17.2%; 2.5 to 3.0 years |
| `field` | 0.9970, 0.99980, 0.99998; 13.6 to 14.3%; 3.0 to 3.3 years | 0.99993, 0.99999, 0.99999; 13.3 to 14.3%; 3.1 to 3.2 years |

At 67af683, `steady`'s life was 4.2 years up to round 720, and 6.6 up to round 1,200, as the trunk moved on.

In 600 seeds of the fault simulation at 9a225f8, no verdict was wrong and nothing crashed. Thirty-five were not whole again within 150 rounds.

## Why it is off where links are even
The worst rows decide, and `decay`, `fades`, `faults` and `outage-2` are far worse than with grown trees. So is life in these short runs.

| what is lacking | the likely way |
|---|---|
| `decay`: seats under dead parents overrun the fallback, and a schedule takes too long | Mend seats one by one, as the trunk is mended |
| `field` before the census: 0.999 is reached in about round 90, not 60 | The same |
| Fades: a report that has left the trunk is lost, and so are calls | Send it by two ways. Listen for calls during the fallback |
| `outage-2`: no gateway takes over | A standby role for each aggregator, towards the next gateway |
| `packed`, and a bound of 16 KiB on all buffers together | |

It should become the default everywhere when those are built, and whole days on fresh seeds are no worse than the default mesh in any row. It has about
5,100 lines, planner included, and shares the codecs of values and the gateway's files with the default mesh.

## Wrong guesses
- That steady running would be the hard part. It worked almost at once. Nearly every large loss came at a change: of schedule, of trunk or of plan.
- That a schedule from measured links must beat one from the survey. On `steel` it was far worse until it was delivered whole, and priced with a floor.
- That a sensor whose cargo was acknowledged is attached.
