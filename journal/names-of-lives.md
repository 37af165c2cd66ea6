# Names that no restarted host can give again

## The problem

A report says which plan it answers and which schedule's clusters it counts. Both were named by a gateway's row and a round, which is enough for a real gateway, as its time never goes back.
A simulated one can live a round twice. [Two earlier fixes](bugs/two-plans-had-one-name.md) tried to keep the two lives apart, and each left a case open.

The first life's names can be in a running host that a partition hides, in any host's checkpoint, and in a deposit at a station. A host with an old or empty folder cannot know how far that life came.

## Options

Only the last was built. The others were judged on paper.

| option | against |
|---|---|
| A checksum of the contents in each name | It changes every frame, and real meshes would pay for a fault of the simulator |
| A restarted host waits until it has heard from all others | One dead host would stop all restarts. An old checkpoint can still come back later |
| A gateway names nothing far beyond the log's end, and a new life waits out that margin | The mesh could not plan while the stations cannot save, and a restore takes the log's end back |
| Each life is announced, and every host drops the names that it could give again | Names are also in parcels under way and in deposits. Every border would have to pause at each restart, and each host would track all others |
| Lives are counted in the checkpoint | An old folder gives a number again, so the hosts would still have to find that out |
| Names bear a drawn number only for a life's first rounds | Nothing bounds how far an earlier life ran ahead |
| **Each life draws 24 bits, which go in all its names. One life of each host does without** | Longer reports after a restart |

A name that is unique needs no rule about where it may travel. So the rule that dropped plans from checkpoints is gone. Two lives draw the same number once in 16 million times, and only then are they as exposed as all were before.

## Who may do without

A run without restarts must send what a real mesh would, so one life keeps the bare row. It must be only one. "It starts in round 0 without a checkpoint" holds for any number of them.

A term belongs to one start of one station. So the leader of a log's very first term remembers the life in which it first heard each host, and says so while it has a pair. No other station ever does.
Hosts of two logs do not hear each other, as each log has such lives. Hosts in lockstep never restart, and need no number.

If another station than the first wins the first election, or the stations restart before the hosts start, even the first lives have long names. That costs what is measured below, and nothing else.

## What it costs

A long name takes six bytes more, and a report has two. A bridge of 600 sensors was played for 80 rounds, once with each kind of name. The figures are of its last 35 rounds, and no run lost a reading.

| seed | of raw, short names | long | the worst 20 sensors, µC a round, short | long |
|---|---|---|---|---|
| 1 | 10.71% | 10.85% | 1,884 | 1,914 |
| 2 | 10.35% | 10.49% | 1,995 | 2,026 |
| 3 | 10.71% | 10.79% | 1,990 | 2,005 |

So after a host's restart its mesh sends about 1% more than a real one would, and its hardest workers spend 1 to 2% more. A larger mesh was not measured.

## From 24 bits to 46

One restart in 16 million could still give a wrong verdict, so a life now draws 46 bits. With 48, the name of a gateway in a high row would not fit the longest number in a parcel.
The number crosses the wire in new fields, as a station of 0.5.0 refuses a larger one in the old. While only one end has them, no life counts as the first, which is safe. Names of 24 bits in checkpoints and deposits still tell their rows.

The same bridge was played again for 80 rounds. The worst 20 sensors' charge here includes sampling and sleep.

| seed | of raw: short names, 24 bits, 46 bits | the worst 20 sensors, µC a round |
|---|---|---|
| 1 | 10.79%, 10.86%, 10.98% | 1,072, 1,078, 1,089 |
| 2 | 10.57%, 10.65%, 10.78% | 1,080, 1,087, 1,103 |

So a restarted host's mesh now sends about 2% more than a real one. A run without restarts is as it was.
