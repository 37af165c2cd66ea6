# New zeros for all 6,000 sensors keep many of them out for ten minutes

**Partly fixed.**

**Found by** a model that reviewed the tests.

**How it showed.** 28 were covered in the revision's fourth round, where 0.3.0 covered over 2,000. It took 27 rounds to reach 99%.

**Causes.**

1. A census stopped the downlink for four rounds, so even a single letter could wait.
2. A zero's digits were coded in twice their bits. A letter with a zero of 16 digits took 23 bytes of a parcel.
3. The gateway's neighbours listen within 100 slots of each other. That is the time for five parcels of 1,250 bytes in a round.

**Fix of the first two.** Sensors keep their cell of the downlink during a census, and the gateway uses it if a letter is needed. Digits follow their length, so such a letter takes 17 bytes.
The fourth round now covers 687. About 370 letters leave in a round in place of 270, and 99% are covered after about 19 rounds.

**Cost.** Each sensor listens four times more in a census, which is 88 µC. A parcel that is sent meanwhile can cost a probe.

**Tried for the third.** Rounds are counted until 99% were covered, on one or two seeds.

| attempt | rounds | what limited it |
|---|---|---|
| Parcels of 2,000 bytes | 16 | The gateway's time |
| Parcels of 3,000 bytes | 18 | They stuck in the first two hops |
| Three more waves of parcels, ahead of the downlink | Over 14 | While the coverage changes, calls take that time in most rounds |
| Three more waves after it, along the first one's relays | 14 to 16 | One late parcel held up the next three. Up to a quarter of the letters were dropped for want of memory |

None delivered much more than 600 letters a round for long, and none was kept.

**Tests.** `test_the_first_letter_leaves_in_the_revisions_round` and `test_a_letter_is_hardly_longer_than_its_zero`.
`test_a_third_of_a_bridge_is_covered_by_the_fourth_round_of_new_zeros_for_all` is still expected to fail.
