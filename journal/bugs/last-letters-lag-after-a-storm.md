# The last letters lagged after a storm

**Found by** `test_the_post_regains_its_pace_after_a_storm`. A model traced every parcel that was held.

**How it showed.** Sixteen rounds after a storm, 10 or more of 1,000 letters were still out on 9 of the test's 16 seeds.

**Cause.** A parcel had one sure chance in a round: its receiver's cell in the downlink. Whatever took that cell once took it in every round.

- Two or three senders had parcels for one receiver, and collided there. Each collision was reported as a blocked link, which brought one more sender.
- A sender spent that slot on a second try at another parcel, whose link was dead. The first parcel was then never tried, so the gateway was never told.

**Fix.** A parcel that has failed, or has waited for two rounds, is also offered in one of its receiver's fallback cells, in a drawn sweep. The receiver listens there anyway.
A sender with readings to hand on leaves that try out. All 16 seeds now pass.

**Cost.** Such a parcel can collide with cargo in the fallback. Fewer readings are lost in the table below, but more seeds fail, and the samples are too small to rule out some harm. It was measured together with
[spares](stranded-cargo.md), [shorter letters and letters in a census](new-zeros-for-all-take-half-an-hour.md), [aligned starts](deputy-had-no-time-for-a-second-change-of-shift.md) and [long notes](snapshot-slow-on-a-wrong-survey.md).

| scene | seeds | before | after |
|---|---|---|---|
| Coverage between a storm's bursts is under 90% | 9 | 5 fail | 6 fail |
| Readings lost in those storms, on the last six seeds | 6 | 122,674 | 118,858 |
| A revision on a wrong survey costs other sensors | 24 | 7 fail | 11 fail |
| Readings lost in those runs, on the last 16 seeds | 16 | 25,300 | 19,234 |
| A wrong survey's sixth round lacks a branch | 24 | 2 fail | 4 fail |
| Fades on a wrong survey cost one reading in 100 | 12 | 2 fail | 4 fail |
| A gateway that returns just before a change of shift loses a round | 12 | 6 fail | 8 fail |

On one seed each, the worst-off battery of the reference site `decay` lasted 3.39 years in place of 3.74, and that of `outage-2` 3.58 in place of 3.67.

Larger samples later showed no clear harm. The storms, the sixth round and the gateway's return were not played again.

| scene | seeds | before | after |
|---|---|---|---|
| A revision on a wrong survey costs other sensors | 56 | 27 fail | 26 fail |
| Readings lost under fades on a wrong survey | 56 | 3,413 | 3,461 |
| Readings lost in round 0 with half of the links to parents dead | 56 | 947 | 803 |
| Rebooted sensors that miss their first whole round | 12 | 197 | 190 |
| Readings lost on the lossy chain, where single seeds range from 73 to 702 | 12 | 2,036 | 2,659 |

These changes move the random draws of nearly every scene. So the marks of the known issues that only some seeds show are now on other seeds.

**Tests.** The one above, `test_three_senders_with_parcels_for_one_neighbour_nearly_all_get_through` and `test_a_parcel_for_a_dead_link_does_not_keep_one_in_the_next_slot_from_being_sent`.

**What failed.** Sending letters again after 2 or 3 rounds, holding routes back for them, and putting no tolls on blocked links.
Refreshing the costs of ways from the sensors' complaints in every round slowed the letters on a wrong survey, and cost readings there.
