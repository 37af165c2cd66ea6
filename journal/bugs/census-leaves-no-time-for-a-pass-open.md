# A deep mesh's census leaves no time for a second pass (open)

**Found by** `test_a_very_low_threshold_is_decided_in_a_deep_mesh`, which is still expected to fail. A model traced it.

**Cause.** The probes begin in slot 2,339. On a strip of 3,000 with a very low threshold, a second pass ends between slots 2,330 and 2,730.

**Attempt.** Where the round is too short for all its phases, the probes get 64 slots in place of 500.

| | before | after |
|---|---|---|
| `incomplete` rounds of the census on that strip, on four seeds | 3, 1, 1, 1 | none |
| Readings lost in rounds 4 to 59 of a strip of 1,500 with a wrong survey, on two seeds | 564 and 1,046 | 19 and 1,824 |
| The share of raw in its last ten rounds | 17 and 19% | 12 and 29% |

It cures the symptom, but 20 neighbours then share 16 slots for each probe, so by arithmetic a sensor can listen for only half of them. Every later schedule of every deep mesh would rest on those counts.
Two seeds that disagree do not show that this is safe, so it was not kept.
