# Shifts of 96 rounds

## The problem

[Growing a tree](mesh-growth.md) costs each sensor about 1,500 µC. With shifts of 48 rounds that is about 31 µC a round,
and with 96 about 16. But a longer shift keeps the same relays at work for longer, and so wears them less evenly.
Only 48 had been measured.

## What was measured

The worst-off sensor's years, on [6,000-sensor sites](ruler.md) played in one process, with the seeds that the design
was tuned on. The code with 48 is at b261958.

| site | rounds | 48, and the first rescue | 96, and [the search](mesh-search.md) |
|---|---|---|---|
| `steady` | 1,500 | 11.3 | 11.5 |
| `drift` | 1,500 | 9.3 | 8.9 |
| `faults` | 1,500 | | 10.0 |
| `outage` | 340 | 6.05 | about 4.3 |

The rounds are those of the runs with 96. **The comparison mixes the shift's length with the other changes** that came
with the search, such as [doors](mesh-doors.md) and a fourth window. It does not show what the length alone does.

## The choice

Shifts last 96 rounds. The long runs moved by 0.4 years at most. The cost is in `outage`, where one spine serves 90 of
the 340 rounds.

- A rotation is now twice as long: 576 rounds for a gateway with six neighbours. A run that measures life must be too.
- A mended tree stays in use for up to twice as long, and guests wait as much longer to go home.
- The first shift still ends after 30 rounds, as its tree is only the survey's.
