# A feed beside a mesh

A bridge with battery sensors usually has a few wired gauges too. Until now that took two sites, two clusters, two lists of alarms and two reports.
The log has one chain of numbered rounds, with one clock, and times and revisions that only rise. A feed and a mesh cannot share that chain. The mesh decides
within its round, while a feed may be a day behind, and either may be down.

## Where the fed side's rounds go

| option | for | against |
|---|---|---|
| One merged round | Every reader stays as it is | The mesh waits for the logger, or the logger's readings are always late |
| Both sides' rounds take numbers in turn | No new record | A round's number is no longer its tick. A backlog makes times and revisions fall, which periods, outlines and the election rely on |
| Fed rounds are plain late verdicts | Nothing new at all | Late verdicts end no alarm, and refused ones are dropped. They share the mesh's chronology, so its rounds would count for fed sensors. They can only be paged by their order |
| The stations make refused rounds by the wall clock while the mesh is down | Fed verdicts always have a round to join | The log would say things that no gateway said, and a backlog would still be late |
| A second chain of rounds in the store | Numbers and digests for both | A new schema, a second queue of pending rounds, and a second case in repair, restore and copies |
| Two logs, merged by the interface | The stations stay as they are | Two elections, two restores and two sets of revisions |
| **Fed rounds are notes whose ids begin with their times** | They use the queue and the exactly-once rule of late verdicts. Copies, backups and repair carry notes already. The index of ids finds them by time | They have no numbers, so readers have a second route |

The options were weighed by reading the code. Only the last was built, so there are no figures for the others.

## How the rest follows

- **A side is the site with the other side's sensors retired** (`SiteSide`). The feed, the mesh's setup, the alarm rules and the report already handle retired
  sensors, so each takes a side in place of a site, with the same sensor numbers. A revision that moves a channel is then a retirement and an addition. A side forwards
  to the whole site and is no copy, as a million sensors' tables load lazily.
- **The panel has a second tracker.** One tracker with two clocks would need a side in each of its counters. With two, a side's alarms are by construction those of a site that has only that side.
- **The feed has its own length of round.** With one length, a logger that records every ten minutes would need `due_seconds` for each channel, and would save 19 empty rounds for each full one.
- **The feed obeys any station, and does not count in elections.** Its rounds need no lease on numbers. If it counted, a station that hears only the feed could take the lead from one that hears the mesh.
- **A fed alarm bears the mesh's last round and its own time.** Events stay in one order, and actions already name `notes`. The report selects fed events by time.
- **A feed that is a site's only source is unchanged.** Its rounds are the log's. Making them notes too would have one case fewer, but would break stored logs and their readers.

## What was checked

`python -m harness.side_trials` gives both sides damage, overloads, gaps, late verdicts and an operator. It mixes their verdicts in any order, with outages and restarts, and compares each side's events
with those of a site that has only that side. In 85 seeds, with 5,031 events, no side differed. Of four planted bugs, four seeds found three.
They missed one in the path where saved findings overrule the judge, which the trials never take.

The promise check's `--fed` holds real processes against the logger's own file. Each of these ran once, in real time, on a busy machine, with 24 fed sensors in rounds of 2 s.

| mesh | scenarios | result |
|---|---|---|
| 300 sensors | `one_side membership` | Seven rounds sent over 20% of raw, amid snapshots. No other breach |
| 6,000, on two hosts | `one_side membership restore` | Six rounds' times were uneven, while the hosts were too slow. One host crashed at its restart, which the checker did not notice |
| 6,000, on one host | `one_side membership` | No breach, after that crash was mended |
| 300 | `partitions disks lost_revisions restore` | No breach. The logger has no damage in these, so they judge its rounds and medians, and no alarm of its side |

The host crashed on a fed sensor's empty flash. The driver now stops when a restarted process crashes.

## What went wrong

Nearly every bug was code that took the whole site where it meant one side, or the mesh's last round where it meant the present. `advise` proposed relays for fed sensors, `tune --from` crashed,
exports were empty before the mesh's first round, and late fed events bore the mesh's time. New code that reads a verdict should take `site.side(verdict.fed)`.

A model that tested as a user found one older bug. A verdict calls a listing certain without counting the slow sensors at rest, and alarms let that overrule the peers. So a damaged LoRaWAN device paged the two that shared its round.
A verdict's certainty now counts only where no slow sensor of the channel is at rest. To count those as unreached would have made every such round `partial`.
