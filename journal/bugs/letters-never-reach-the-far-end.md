# Revisions lose the far end of a deep mesh for good

**Found by** a model testing the mesh.

**How it shows.** A strip of 300 sensors is about 75 hops deep. One revision retires five, and the next halves the resolution. The last 41 stay `unreached`. Four layouts of 40 hops were whole.

**Cause.** The gateway sends all 41 letters as one parcel, which takes 26 slots a hop. The post ends about 20 hops short. Nothing is kept, and no smaller parcel is tried, so every round fails alike.

**Fix.** When the next readings show that none of a round's letters arrived, the gateway halves its parcels, down to one frame. Such a parcel rides one beat all the way.
It doubles them when any arrived, and starts from the full size with each revision or reboot. In these strips one revision retires sensors and halves the resolution:

| sensors, of which retired | before: unreached 25 rounds later | now: rounds until whole |
|---|---|---|
| 300, 5 | 89 | 9 |
| 300, 11 | 111 | 11 |
| 400, 4 | 104 | 13 |
| 480 in four rows, 7 | 78 | 11 |

**Cost.** There are still at most eight parcels a round, so after a fruitless round fewer letters go out, in more frames. A site without revisions has no post.
A single letter is never split, so one of several frames could still be too slow for such a depth. That was not seen.

**Tests.** `tests/mesh/test_long_post.py`.

**Attempts that failed.** Doubling only when all had arrived, which the table was made with. A model testing that found parcels staying small after a storm: 691 of 1,000 sensors were still out
15 rounds later. They are now whole after 14, against 13 with parcels of one size, and four strips like the table's after 8 to 12. Going straight between the least and the full size took one strip 27 rounds.
