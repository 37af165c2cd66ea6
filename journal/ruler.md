# The ruler: uneven links, clocks that drift, and beacons

The medium of 0.1.0 gave each link one loss, both ways and on all frequencies, and a sensor kept the clock for
120 s after hearing a neighbour nearer to a gateway. Both flattered the protocol. Measured links fail by
frequency, and the first protocol's planned cells did not hop. And the firmware itself named the neighbours
that counted as nearer: 78 minutes after the only gateway died, 921 of 2,000 sensors still kept each other's clocks.
[The radio and the meter](../docs/radio.md) has the rules that replaced these.

## The first protocol on the new sites

These runs are of cbda5bf: the firmware of 06183f1, on a medium with the new kinds of loss. **Its clocks did not
drift.** That firmware never takes the time and sends no beacons, so it cannot run on the medium that has drift,
and porting it would have measured a third protocol. The figures therefore flatter it: it pays nothing for
beacons, and any frame from a nearer neighbour gives a rebooted sensor the clock.

Each site has 6,000 sensors whose surveyed links lose 5%. Each cell gives seeds 1 and 2, of both the site and
the run. Coverage is of the sensors that have power and a path whose links lose at most half. All columns but
the whole run's coverage leave out the warm-up. A centralized computation found no wrong verdict in any run.

| site | rounds, warm-up | coverage | over the whole run | share of raw | in the worst round | worst-off sensor, years | p99, s |
|---|---|---|---|---|---|---|---|
| `steady` | 120, 20 | 1.0000, 1.0000 | 1.0000, 1.0000 | 8.6%, 8.4% | 9.3%, 9.0% | 10.80, 10.31 | 9.7, 10.9 |
| `drift` | 120, 20 | 1.0000, 1.0000 | 1.0000, 1.0000 | 10.4%, 9.9% | 11.8%, 11.0% | 4.81, 4.91 | 10.6, 11.7 |
| `faults` | 120, 20 | 0.9997, 0.9974 | 0.9996, 0.9978 | 11.8%, 11.4% | 24.4%, 30.3% | 1.56, 1.78 | 16.1, 22.4 |
| `fades` | 120, 20 | 0.5349, 0.3663 | 0.5498, 0.4014 | 78.2%, 78.3% | 1068%, 11039% | 0.75, 0.80 | 29.8, 29.8 |
| `field` | 120, 40 | 0.7617, 0.6244 | 0.7064, 0.6137 | 59.3%, 76.8% | 82.6%, 102.4% | 0.42, 0.27 | 24.2, 26.7 |
| `field`, even | 120, 40 | 0.9811, 0.9515 | 0.9070, 0.8764 | 15.0%, 21.1% | 39.6%, 54.9% | 1.95, 1.25 | 24.2, 27.0 |
| `decay` | 360, 130 | 0.999974, 0.999999 | 0.9975, 0.9976 | 20.6%, 19.5% | 37.5%, 35.1% | 2.54, 3.33 | 11.5, 11.6 |
| `outage` | 360, 20 | 0.9941, 0.9947 | 0.9951, 0.9956 | 31.9%, 29.7% |  | 1.43, 1.52 | 30.0, 30.0 |
| `outage`, two gateways | 240, 20 | 0.9007, 0.9151 | 0.9090, 0.9222 | 15.2%, 14.5% | 67.5%, 58.2% | 2.67, 2.50 | 19.5, 9.3 |

| site | what it has |
|---|---|
| `steady` | temperature and traffic |
| `drift` | hundreds of buckets near the threshold |
| `faults` | a relay's reboot in each round, and two spells of 30% loss |
| `fades` | each link's 5% of loss comes in spells of 5 s |
| `field` | half of the links have one to six bad frequencies; 10% are dead, 5% lose 60%, and 3% lose 90% one way; a gateway's link dies halfway; some reboots and deaths |
| `field`, even | the same without loss by frequency or direction |
| `decay` | 15% of the sensors die in rounds 20 to 89 |
| `outage` | the first gateway is off for the middle two thirds of the run |

With one gateway, `outage` has 240 refused rounds. No sensor has a path in them, so they do not count against
coverage, and they have no raw bytes to compare with. `fades` left 4 and 32 rounds `incomplete`, and `field`
had one refused round.

Loss by frequency and direction is what breaks `field`: it takes coverage from 0.98 and 0.95 to 0.76 and
0.62, and nearly quadruples the bytes. An earlier trial with a rough patch of the medium gave 0.28, at 162% of raw.
These runs did not repeat that, and the cause is not known. The medium's loss for each link, direction and
frequency at the end of `field` matches a separate implementation of the events.

## Choices

Only the last of these, the k7 fit, had its rivals built. The others were settled by argument.

**A spell and a bad frequency.** A link's spells are blocks of time whose length depends on its loss. Had each
frequency used its own loss for that, each would have had its own spells, and hopping would have escaped a fade.
So the direction's loss alone makes the spells, on all frequencies at once. What a bad frequency loses beyond
that is drawn for each frame. The mean is still the greater of the two.

**A clock is two numbers,** an offset and a rate, and its error is worked out only when a frame is sent or
heard. Both ends' errors are read before either firmware runs, so the order in which a host visits its nodes
cannot matter, even when two nodes take the time from each other in one slot.

**Sends and listens stay in the slots that they name.** A clock's error only decides who hears whom. To move them
too would let a send fall before a slot that its host had promised to a neighbour, and would change little: two
clocks that are whole slots apart cannot hear each other anyway. The price is that a sensor that is whole slots
out collides in its planned slot, not in the one where a real radio would.

**A scan really moves,** or firmware could find its parent after hours with a scan of one slot. It returns how
many slots it scanned, not the true slot, which would give the time away without a beacon. This has a
consequence that was not foreseen: a late scan can overrun the step that the firmware planned next. Refusing
that step would punish firmware for an error that it cannot read, and cutting the scan short would leave a
one-slot scan deaf for ever. So the medium keeps the firmware's own count of slots after a scan. A further scan
goes on from that count, an overrun send or cell is lost, and an overrun reading is still that of its round.

**`raw` beacons only to a silent child.** A beacon from every relay in every round would have added to the
bytes that the 20% promise is measured against. A run without faults now sends readings and nothing else.

**A battery is changed in its slot.** The meters keep the charge that came from earlier batteries, so totals and
projected life still count all of it. A host's checkpoint keeps that too, with the slot of the last change: a
restarted host replays past events, and would otherwise get a fresh battery at each start.

**A k7 trace has 32 losses for each link, and a site holds 18:** one for each direction and one for each
frequency, of which a frame gets the greater. These are the errors in loss on the Grenoble trace's 243 links:

| fit | mean error for a direction and frequency | error in a direction's mean: mean | worst |
|---|---|---|---|
| one loss for the link, as before | 0.148 | 0.036 | 0.676 |
| one for each direction | 0.132 | 0 | 0 |
| a frequency gets the mean of its two directions, and a direction its best frequency | 0.037 | 0.028 | 0.447 |
| **a frequency gets the lesser of its two directions, and a direction what keeps its mean** | 0.038 | 0.000 | 0.001 |

On that trace with `--changing`, the first protocol covered every sensor with a path at 21.6% of raw, against
21.9% with one loss for each link. A trace from a running mesh lists only the upward direction of the links in
use. The converter's handling of that kind is tested on made-up rows only, as no real one was at hand.

## Cost

Wall time on the shared machine varied by half between runs, so the medium was measured in instructions, with
cachegrind: 1,500 sensors that each send one acknowledged frame a round and listen for their children's, on
links that all lose 5%, without taking the time.

| medium | million instructions a round |
|---|---|
| 06183f1 | 106.4 |
| with clocks and uneven links, as first written | 111.2 |
| with fewer calls for each step, and a whole-number limit for links that are all alike | 104.8 |

`field` has 33,970 events, nearly all at round 0. Reading them takes 0.4 s, and building the medium and
applying them 0.6 s.
