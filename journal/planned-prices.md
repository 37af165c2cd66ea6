# What the planner charges for

## The problem
Only the worst-off sensor's life counts, so a schedule should spend the charge of those who have some to spare. The price of a sensor's charge
rises e-fold with each 35 µC of its mean over about a day. A forest is improved one move at a time at those prices, and the next shift
gives the heavy roles to others.

On paper, the worst-off sensor of `steady` fell from 943 to 550 µC a round through three changes: expecting the gateway's neighbours to be dear
before any schedule shows it, seats of several cells, and a cost for each family that its children share.

## A floor under the price
With wear alone, most sensors' charge is all but free. The planner then takes long chains of poor links to spare one hub.
`_AIR_PRICE` is a floor, which stands for bytes and risk. "On paper" is the planner's own reckoning over eight shifts, which knows nothing of
copies or of the fallback. "Of raw" is from 12 played rounds of the first shift. Both use a recorded census.

| floor | `steel`: worst µC on paper | of raw | `field`: worst µC on paper | of raw |
|---|---|---|---|---|
| 0.08 | 893 | 15.1% | 641 | 14.2% |
| 0.3 | 971 | 13.5% | 675 | 13.6% |
| 1.0 | 1,139 | 12.9% | 630 | 13.2% |

I had tuned on paper, and chosen 0.08. Played, that schedule sent 200 to 900 values a round by name on `steel`, where the installed one, which ignores
wear, sent 10 to 50. They overran the fallback, which lost up to 200 readings in a round.
The floor is now 0.6. Two of the short runs with a higher floor had an incomplete round, which I did not trace.

## Where the charge goes
From 60 rounds of one shift on `steel`, in µC a round:

| sensor | total | sleep and sample | cells | backups | standing pass | fallback | calls |
|---|---|---|---|---|---|---|---|
| A hub beside the gateway, not on the trunk | 2,898 | 100 | 662 | 949 | 0 | 965 | 0 |
| A hub on the trunk, further out | 2,395 | 100 | 357 | 358 | 707 | 600 | 218 |
| The top of the trunk | 2,344 | 100 | 0 | 0 | 1,031 | 927 | 241 |
| The median | 442 | 100 | 76 | 67 | 0 | 176 | 0 |

The planner reckons with cells, backups and the trunk, but not with the fallback. So sensors that spend much
[report it](bugs/uneven-links-broke-the-default-mesh.md). The length of a shift, 360 rounds, has not been tuned on a whole day.
