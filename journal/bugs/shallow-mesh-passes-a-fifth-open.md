# A shallow mesh passes a fifth of raw (open)

**Found by** a run of 6,000 sensors within six hops of two gateways. It took 26% of raw, in about 9,500 frames a round.
That site was not at hand, so this is arithmetic, and no change was tried.

On a link with loss p, raw costs `28/(1-p)² + 25/(1-p)` bytes a hop: 57.3 at 5%. Each covered sensor must get one frame through, which is 23 bytes and at least
one of payload: 25.3 with its retries. So where sensors are h hops away on average, no protocol takes under `0.44/h` of raw. For a star that is 44%.

A sensor can retry only if it is told. Take a confirmation of 25 bytes for each family of four, and values of 2 bytes that are carried two hops.
A sensor then costs `(23 + 4 + 6.25)/0.95 = 35` bytes, or `0.61/h`, before any summary, call, route or census.

| mean hops | one frame each | with values and confirmations |
|---|---|---|
| 2 | 22% | 31% |
| 2.5 | 18% | 24% |
| 3 | 15% | 20% |
| 4 | 11% | 15% |

A deck whose furthest sensor is six hops away has a mean of about three. Raw is then 1.03 MB a round, and a fifth of it is 206 KB.
The headers of 9,500 frames alone are 218 KB. So 20% is impossible below a mean of 2.2 hops, and out of this design's reach below about three.
Between those, it would take families of a dozen or more, and hardly any other frames.

**Test.** `test_links_that_follow_distance_stay_under_a_fifth_of_raw_with_two_gateways`.
