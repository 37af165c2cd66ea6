# A sensor that only one neighbour still hears stayed out for hours

**Found by.** A model testing the mesh.

**How it showed.** In a strip of 102 sensors, seven lost their links towards all neighbours but one, which lay further from the gateway.
On two seeds of three, four or five of them were still mostly out in the second hour. With the same cuts before the first census, all were served.

**Cause.** The sensor's planned ways are all dead, and it learns of one more only from a hail. A trace showed three things.

1. The gateway cannot tell it from a dead sensor, so its 18 neighbours hail in turn. After 64 rounds that is one neighbour in 24 rounds.
2. It misses many of the early hails. It takes only a round's first beacon, and while it is `ATTACHED` it scans in one round of three.
3. When it has found the right helper, it still counts as adrift and scans on. The next hail that it hears replaces that helper.

A lone sensor gets no knock, and one long absence brings no census.

On a random disc with many dead links, a sensor with one sound link was out from round 200 on. It still had its seat under a gateway that it could not hear,
and so [went to rest](gateways-cut-neighbours-kept-dropping-out.md) though its helper took its values. That helper's next hail woke it about 160 rounds later.
It was still out for long once a dead link ended the gateway's shift, as a resting sensor gets no route. That case was not run again with the fix below, which does not change when a sensor rests.

**Fix.** A sensor is installed with its 32 best neighbours and their depths. Once five neighbours have hailed it and none has taken its cargo, it tries them all, three in a round.
It stays with one that works until its route or a planned way does again. The rules are in `collect/lifelines.py`.

These are the readings lost on the test's site from round 180 to 239, with the cuts in round 40.

| seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| before | 120 | 0 | 247 | 15 | 138 | 0 | 0 | 136 |
| after | 1 | 0 | 20 | 2 | 6 | 4 | 0 | 0 |

**Cost.** Up to about 230 bytes of each sensor's flash. No sensor searched in 400 rounds of `traffic`.
A neighbour beyond those 32, or one that a revision has added or given another rank, is tried only once it has hailed the sensor.

**Tests.** `test_sensors_that_only_one_neighbour_still_hears_are_back_within_an_hour` and `test_a_sensor_that_was_invited_in_vain_tries_every_way_and_leaves_a_lifeline_that_fails`.

**Attempts that failed.** All are in `sensor.py`.

- *Lifeline.* It remembers the last helper that took its cargo, until its route works again. It tries that one first if all its planned ways have failed.
- *Keep.* A hail that does not spread replaces no helper that has taken cargo and has not failed since, in a round in which cargo was taken.
- *Scan.* While it has a helper and nobody takes its cargo, it scans in every round, and scans on past that helper's own beacon.

These are the readings lost on the test's site, with the cuts in round 60, from round 180 to 239. Seed 2 lost none without a change.

| change | seed 1 | seed 3 |
|---|---|---|
| none | 284 | 252 |
| lifeline | 158 | 264 |
| keep | 194 | 253 |
| scan and keep | 99 | 154 |
| scan and lifeline | 49 | 73 |
| all three | 121 | 154 |

Scan and lifeline help most, but a sensor that misses the right early hail still waits for hours. They also change every run in which a sensor is adrift, and their charge in storms was not measured.
So they were not kept.

A search among the senders of hails alone lost 503 readings on five seeds, against 520 without it.

**Still open.** `test_a_sensor_that_only_one_neighbour_still_hears_finds_it_within_ten_rounds` has six cases. On three seeds each, none of the 18 failed at 2c98d2ff,
and four did at 7c8d1214, with three to eight of the next ten readings lost. With four sensors in turn in its place, two of twelve scenes failed before and one after. So it may only depend on whom a schedule makes an aggregator.
