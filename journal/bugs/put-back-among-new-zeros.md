# A damaged gauge that is put back has no alarm, if new zeros have brought the only crowd to it

**Found by** a model testing the fix for [others' new zeros](home-followed-new-zeros.md).

**How it shows.** A gauge is 10 d low. A revision brings all others down to it, and its alarm stands. It is retired and put back with its old zero. No alarm rises.

**Cause.** A channel of one narrow crowd fetches no earlier value, so the gauge has no anchor. Once it is put back, the present crowd becomes its home.

**The same mistake elsewhere.** A model testing the stations, and the seeded sites of `harness/revised_sites.py`, lost alarms in further ways. The only crowd
also overruled an anchor. The deck became the only crowd while the other hangers were retired, in another channel, or missing across any revision of
the query. An active alarm with an unknown home, as after a slight new zero of its own, cleared once new zeros brought the crowd to it.

**Fix.** A home keeps the revision of its first listing, also through retirement, and whether its channel had one crowd then. `Home.own_crowd` holds that
revision against the present one, so small changes add up, and those that were undone count for nothing. The rule holds from decisions of version 5 on.

**Cost.** A mended gauge with no known home needs a reset after such revisions. Code that knows only version 4 cannot read new rounds.
Of `RevisedSite`'s seeds 0 to 599, nine lost an alarm before, and none does now. As many sound gauges end in alarm: two more, and two fewer.
As rounds of version 4, seeds 0 to 299 give the events that they gave before.

**What those sites do not judge.** Damage that no round lists as it begins, and damage whose own gauge gets a new zero or channel. They have no outages, and keep
over 2 k sensors in each channel: one that is put back among too few to judge has no alarm until there are enough.

**Tests.** `test_nor_where_the_sensor_is_then_retired_and_put_back`, in `tests/alarms/test_proof.py`, and `tests/alarms/test_many_revisions.py`.

**An attempt that failed.** Comparing revisions alone left seed 493, where a channel of two crowds has only one once all its hangers are slack.
