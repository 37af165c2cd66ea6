# Revisions of a site in one log

A log belonged to one site. A new zero, channel or sensor was refused, so each season meant a new log and the loss of
history and alarms. The change had to be saved once, reach sensors by radio, and never let a reading under an old zero
be judged as current. It also had to cost no battery in the rounds between revisions.

Only the ports and the lists of versions were built both ways. The other options lost on paper, and have no numbers.

## What the log holds

| option | verdict |
|---|---|
| A new kind of entry | Changes log format 1 and the replicas' protocol |
| Differences only | Every reader must replay them, and every kind of edit needs a format |
| **The four files as notes, in pieces named by digest, and a note `revision-N`** | The log already saves each id once, which is the compare-and-set. A revision is read by the loader of any site |

## When it comes into force

A first round that is fixed in the revision needs a lead time, and is wrong whenever a leader dies or a gateway is cut
off for longer. So a gateway takes a revision up when it has it, and says so in each Answer. The stations follow.

Sending letters ahead of that round would have spared the wait, but each sensor would hold two settings and a date. We
took the wait: one sensor is back in 2 rounds, and all 6,000 in 5.

## Numbers and ports

Renumbering sensors by each roster would have changed every route, alarm and stored list. So a number is for life, and
the roster's order is kept apart, for ties.

A node's *ports*, its short numbers for its neighbours, at first followed each survey's order (`2cc0a7c`). A sensor that
had its letter then disagreed with a neighbour that had none yet, and the letter for that one could need the very link.

| ports | seeded soak runs with revisions that failed |
|---|---|
| Follow each survey | 6 of 60, of which 3 were faults of the harness or a host |
| The same, with a poll for the sensors that were cut off | 5 of 100, with sensors stranded |
| **Stable: a new link takes a new port** (`8cd40b9`) | 1 of 70 |

That last failure was not about ports. A relay that rescues a sensor takes its turn early, before the post has come,
and the mesh had grown deeper than it was timed for. Relays now keep late post for the next round, and a mesh that is over
6 hops deeper is installed afresh. A later seed had two early turns on one path, which `c52e9d1` mends.
No seed ever gave a wrong verdict: each failure was a sensor that stayed unreached, or a crash. After these mends, 192 fresh
seeds with 11,053 rounds all passed.

## Knowing that a reading is current

| option | verdict |
|---|---|
| The gateway remembers who has acknowledged | Wrong after its reboot, or when a sensor boots from an older flash |
| One epoch for the whole mesh | One new zero costs 6,000 letters |
| A sum of versions in each summary | Says that someone is behind, but not who, and two errors can cancel |
| **A revised sensor stamps each reading, and summaries list the versions** | The gateway needs no memory. The next reading is the acknowledgement |

A site without revisions pays 1 bit in each aggregator's report, 2 in each call and 1 in each wave that is not empty.

Stamps stay for good. On the built-in bridge, in rounds 50 to 338 after a revision in round 30:

| zeros | share of raw | radio µC a round, mean | dearest sensor |
|---|---|---|---|
| Never changed | 10.34% | 241.4 | 811 |
| All changed before round 0, so no stamps | 10.36% | 241.7 | 814 |
| All revised | 10.88% | 243.4 | 767 |

The dearest sensor is another in each run, and revisions that send nothing by radio move it between 807 and 865 µC.

We guessed that the half point came from the lists of versions, and listed only the exceptions to the usual version
(`61264fc`). That gave 10.87%, so it went again. A report already sends only what changed in its lists, which leaves the stamps.

## Carrying letters

Errands in waves were there already, but a wave's frame holds about 110 bytes and goes to every forwarder. A new season is
1.4 MB on the air. So letters go in parcels after the verdict, where they delay nothing, and only down the branches that have post.

## An added gateway

Coverage was whole at once, so every test passed. Only the benchmark's charge showed that the new gateway got no sensors.
The old one took them for guests, and a gateway with many guests keeps its tree for up to 8 shifts. Now those that a
revision has given away do not count as guests (`ac34250`).

| second gateway | radio µC a round, mean | dearest sensor |
|---|---|---|
| Added, and its sensors are guests | 302 | 3,221 |
| **Added, and they are leaving** | 251 | 937 |
| There from the start | 250 | 960 |

## What still costs a round

On small meshes with 5% loss, over 16 seeds for each kind:

| change | seeds in which an untouched sensor lost a round |
|---|---|
| Add, move or replace a sensor; add a gateway | 0 |
| Retire sensors | 3 |
| Retire a gateway | 2, and 3 more were installed afresh |
| A new survey | 5 |

The simulated link or relay goes at once, before any letter can warn its children. Keeping the old and new links side by
side for a while would hide that, but no installer's work is so tidy.

## What each change cost on grown trees

`python -m benchmarks.revisions` plays each change in round 30 of the built-in bridge, with 6,000 sensors. Every verdict
is exact. The last three columns are for rounds 50 to 337, from one run each.

| change | unreached, round by round | letters on the air | share of raw | radio µC a round, mean | dearest sensor |
|---|---|---|---|---|---|
| None | 0 | 0 | 10.3% | 241 | 811 |
| `k` | 0 | 0 | 10.4% | 241 | 807 |
| The roster's order | 0 | 0 | 10.3% | 241 | 865 |
| One zero | 1, 1, 0 | 1.5 kB | 10.4% | 241 | 825 |
| Every zero | 6,000, 3,337, 396, 2, 1, 0 | 1.4 MB | 10.9% | 243 | 767 |
| Every zero, to 17 digits | 6,000, 5,097, 3,943, 2,782, 1,623, 473, 4, 0 | 3.3 MB | 10.9% | 244 | 799 |
| A new channel for some sensors | 1,619, 381, 3, 0 | 0.3 MB | 10.8% | 244 | 927 |
| One sensor added | 1, 0 | 69 kB | 10.4% | 241 | 865 |
| One sensor replaced | 1, 1, 0 | 54 kB | 10.4% | 242 | 802 |
| 20 sensors added | 20, 10, 4, 0 | 1.2 MB | 10.6% | 244 | 815 |
| A gateway added | 0 | 3.4 MB | 10.9% | 251 | 937 |

Stamps are the lasting cost: under 1% of the mean radio charge, once every sensor has one. The dearest sensor's figure
varies by some 7% with changes that send nothing. A site that has the channel from the start gives 244 and 863 µC, and
one that has the gateway gives 250 and 960.

`python -m benchmarks.soak --revisions 4` mixes revisions with every other fault, and kills leaders while they save one.
`--upsets` adds re-sorted gateways, a host that is cut off across the first revision, and a restore to before one.

## Limits of the design

- Taking away a relay or a link in use is like its failure. The sensors behind it are mostly rescued within the round,
  but can be `unreached` in it.
- A round in which every sensor still waits for its letter is `refused`, and says so.
- When every node is installed afresh, a round or more is lost while they find the clock.
- While most sensors wait for their letters, the few that are covered look sparse, and some are listed as outliers that
  are not `certain`. Those raise no alarm until the letters are through, so damage in those rounds alarms that much later.
- Once the roster's order differs from the sensors' numbers, a tie at the end of `top` is settled by naming every tied
  reading. That costs nothing measurable on the built-in bridge, but would where hundreds of readings tie there.
- A round too short for any [window](../docs/mesh.md#a-round) carries letters to aggregators only.
- A host that starts works through every resurvey in the log, at about 0.4 s each for 6,000 sensors. A station reads the
  tables only of revisions that version 0.2.0 or an earlier one saved, at 0.1 to 0.3 s each.
- A stamp does not say which log's revision it counts. After a restore it is the host that installs its sensors afresh.
