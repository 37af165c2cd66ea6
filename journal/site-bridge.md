# A bridge that needs no graph search

## The problem

A station needs each sensor's gateway, and a host needs each sensor's cost under raw collection. Both are
defined by cheapest paths. For 6,000,000 sensors that is a search over about 50 million links, which no host or
station can afford. As tables, 60,000 sensors already took a station 3.1 s, reading included.

## Options

1. Draw links at random within radio range, and search the whole bridge. Exact, but not possible at this size.
2. Draw them so, and search each span with its neighbours. A host could afford that, but a station would still
   search 1,000 spans, and a path that leaves the window would be wrong unnoticed.
3. Fix the hops first, and draw only links that keep them. Sensors lie in 12 rings around their gateway; links
   join equal or adjacent rings, and only the outermost rings cross to the next span.

Only the third was built. At 6,000,000 sensors a station loads in 0.4 s and 92 MB, and a host in 0.6 s and
70 MB. A test writes the bridge as tables, searches those, and finds the same gateways, costs and surveys.

Its price is a mesh more orderly than a real one: a path never gains by crossing a span's border, and every
sensor beyond the first ring draws four links inward. It has 15.8 links a sensor, a median link of 82 m, and a
mean of 7.7 hops. Uneven links have to come from elsewhere, such as `harness/k7_site.py`.

## Five cracks in all, not five a span

Outliers are global. With a few cracks in each of 1,000 spans, thousands of cracked hangers would read within
150 microstrain of each other, and none would be an outlier. So the count is fixed for the whole bridge.

## Random streams

NumPy does not promise the same random stream in every version, and two hosts with different bridges would
disagree about their links. The fingerprint therefore includes some of the drawn links, not only the seed.

## A mistake in reading k7 traces

The first converter took each (time, sender, frequency) as one burst. It found that 4% of Grenoble's links lose
at most 10%, against the 43% of directed links that is quoted for the trace. The rows of one burst are stamped
up to several seconds apart, so bursts were counted several times and every link looked worse. Grouping rows
within a minute gives 42% of 243 two-way links; 35% lose half or more, and 9 work one way only.

## A channel for each kind of member

With all strain in one channel, a hanger that lost 60 to 88% read like the deck and was not flagged, and a trend's
neighbours could be tower gauges. Trials of 24 rounds on 6,000 sensors:

| channels | bytes, of raw | worst battery |
|---|---|---|
| strain, vibration | 11.1% | 7.4 years |
| four of strain, one of vibration | 11.3% | 7.1 years |
| four of each, with `top = 2` | 11.5% | 6.9 years |

Eight were chosen: vibration has the same fault, and the cost is small. With k fitted to each channel's size, a bridge of
200 sensors lists 6 outliers a round for its 5 cracks, where it listed 32. The two-channel form stays: sites in use have
it, and the mesh's tests and benchmarks play it.
