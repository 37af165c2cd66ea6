# The first working version

Commit 20a27db is the first at which `oddspan run` played a site on real
processes and passed an outside check. Later versions are measured against it.

It was not a plain version that was tuned afterwards. The paper model had already shown that acknowledging each
frame, or counting in every node, could not meet the targets, so it began with values in the twigs, polls and a
standing plan. The plain scheme exists beside it as `classic`.

## Against 0.4.0

Each version played 120 rounds of `steady` on seed 7322, three times in turn on an idle machine. Both were exact and complete.

| | 20a27db | a2307191 |
|---|---|---|
| CPU-seconds a round, rounds 20 to 119 | 0.66, 0.52, 0.57 | 0.46, 0.58, 0.55 |
| CPU-seconds for the start and 20 rounds | 28, 18, 20 | 33, 25, 24 |
| share of raw | 8.3% | 11.4% |
| the verdict's p99 | 8.6 s | 19.1 s |
| the life that this hour projects | 10.7 years | 4.8 years |

So on its one easy site the first version is as fast to simulate, and its verdicts come sooner. Bytes and life do not compare, as [the ruler](ruler.md) has changed since,
and an hour of today's mesh holds a census and no change of shift.
