# Losses that lasted

Sound sensors stayed unheard for hours, or for good. Each cause was a state that the mesh could enter and not leave.

| cause | the rule now |
|---|---|
| [The missing were planned for as dead](bugs/missing-planned-as-dead.md) | A schedule must serve a missing region on its return, and bear its death |
| [Half of a mend cut the trunk](bugs/half-a-mend-cut-the-trunk.md) | No mend of a working hop relies on one that has no receipt |
| [The ledger differed from the sensor](bugs/believed-what-a-sensor-did-not-hold.md) | A receipt names what the sensor holds |
| [A sensor could not change meshes](bugs/sensor-could-not-change-meshes.md) | A gateway takes in a guest that stays and suffers |
| [A branch never noticed that it was cut off](bugs/cut-off-branch-never-looked-for-hails.md) | A complaint that finds no way out sends its branch to rest |

## Options that were not taken

- **Plan again when a region returns.** The region must first be heard, and the schedule that gave it no trunk prevents that.
- **Send every fallback with every schedule.** That costs about ten bytes a sensor, where a checksum costs one.
- **Stop mending while many receipts are owed.** That ends the decay, but each mend can still cut the trunk for as long as half of it is under way.
- **Send guests their letters, and nothing else.** They would still have one way and no seat, and a region behind them would have none.

## What it cost

These are short runs on seed 9101, one for each site, so a single spell of rain moves them. Each cell is coverage, share of raw and years. No verdict was wrong.

| site | before | after |
|---|---|---|
| `steel` | 0.9997, 15.8%, 3.85 | 0.9999, 15.7%, 3.63 |
| `steel-fades` | 0.9997, 21.7%, 2.15 | 0.9964, 22.1%, 2.18 |
| `steel` with lorries, storms and two gateways | 0.8676, 22.8%, 1.91 | 0.9210, 20.6%, 1.84 |
| `decay` | 0.9987, 14.6%, 4.61 | 0.9986, 14.6%, 4.22 |
| `outage`, two gateways | 0.9884, 11.6%, 3.58 | the same |

`steel`, like the day of seed 7311, was played before the last changes to the order of mends and to the onward trunk. `steel-fades` lost its coverage in two `incomplete` rounds in a spell of rain, where it had none before.

## What the fixes cost on a bridge with traffic

One short run gave 2.90 years where 0.4.0 gave 3.38, with less coverage. So 0.4.0 and 9f9f331c played the same 30 further sites, each of
6,000 sensors on steel with lorries, for 840 rounds of which the first 240 were not counted.

| | 0.4.0 | 9f9f331c |
|---|---|---|
| Mean projected life, which a short run understates | 3.96 years | 3.88 years |
| Sites on which it lasted longer | 18 | 12 |
| Sites with a settled coverage under 0.9995 | 4 | 3 |
| Rounds that were not exact | 1 | 2 |

The difference in life is about one and a half standard errors. The bytes rose by about 0.1% of raw. A whole day on the first site's seed gave
6.14 and 5.87 years, and a settled coverage of 0.99984 and 0.99993. So the fixes may cost a few percent of life, and no loss of coverage shows.

## What the fixes of takeovers and late notes cost

These are single short runs of 6,000 sensors, on a seed that nothing was tuned on. Each cell has the settled coverage, the share of raw and the years,
which a short run understates. No verdict was wrong.

| site, seed 9931 | 6544b954 | 979f24e4's mesh |
|---|---|---|
| `storms` | 0.928, 27.8%, 2.32 | 0.962, 24.0%, 2.24 |
| `storms-2` | 0.959, 19.1%, 1.63 | 0.972, 18.3%, 2.23 |
| `outage-2` | 0.995, 11.4%, 3.49 | the same |
