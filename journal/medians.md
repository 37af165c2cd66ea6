# Medians, from the sensor to the station

## The problem

A mesh's stations kept about 1% of its readings, so nobody could look at last month or see a creep. The archive needs every sensor's median raw value and
temperature for each four hours. The recorder's hourly medians would not do: they are compensated, have no temperature, and count rounds.

## What a median is

| a block in which the sensor rebooted | a median can be checked against the readings | costs |
|---|---|---|
| The median of what is left, if that is half of the block, as the recorder's hours do | Only by someone who knows the round of each reboot | Nothing |
| **A gap** | Yes | One block of that sensor, of which a day needs only three in six |

The fault trials show the difference. With the gap rule switched off, the first seed gave a wrong median.

A running estimate, such as P² or a median of hourly medians, was not tried, as neither is the median. An exact one needs the block's readings, but not their order.

| kept as | 30 s rounds | 10 s | 1 s |
|---|---|---|---|
| Two lists of 32-bit numbers | 3.8 KB | 11.5 KB | 115 KB |
| **The last 128 as they came, and the rest as sorted values with counts, Rice-coded** | 1.2 KB | 1.4 KB | 1.7 KB |

The second row has a scatter of 40 steps and a warming of 4 K, and includes both buffers of 512 bytes. Any 480 numbers of 32 bits fit, so 30 s rounds never run out of room.
Shorter rounds with wild readings give the gap `no_room`. Keeping an even sample in that case was rejected, as it would be an estimate that looks like a median.

Values are rounded to the channel's resolution first, also in a feed, so all four sources give the same number. The mean of the middle two costs one bit a value on the air.
It is what pandas and a spreadsheet give, and the lower of the two would have looked like an error to whoever checks.

## Real time

A real sensor's slot clock is a calendar, once it is installed with the date of slot 0. A simulated one's is not: a file dates its rounds, and time stands still while no host runs.
Sending the calendar by radio after each restart of a host would have measured the simulator's quirks and not a mesh. So the medium tells a sensor that has the slot clock in which block
its round lies, and those on either side. That lets it close a block in its last round, so a daily download that ends at midnight loses nothing.

A file of hourly records plays a day in 24 rounds. For 6,000 sensors that is 1,500 medians in each round, or about 4 KB, where a real day brings 12 medians. The radios would have spent most of their charge on them, and
the run's projected life would have been that of no real mesh. The first plan was to carry them anyway, and this arithmetic ended it. The host now reads such a run's medians out of flash, while the radios
still send at the real pace. The trials of the radio's part therefore use files whose records are as far apart as the rounds, and count only what came by radio.

A host's orderly restart cost each sensor its open block, though no sensor had lost power. The last checkpoint now holds those blocks, at about 1 KB a sensor. Every checkpoint would have needed 7 MB more, and a crash loses
the rounds since the last one anyway. A sensor goes on only in the next round, or in the same one with the same reading.

## Getting them there

| design | why not |
|---|---|
| A receipt by radio for each note | 6,000 parcels' worth of addresses down the trunk each day, about as many bytes as the notes themselves |
| The station says what its archive lacks | It was built as far as the station's lookup. A run in lockstep would then depend on when the log saves, and so not repeat. It also needs to know which blocks had rounds |
| The sensor remembers what it has sent | It cannot know what arrived, so the gateway would need its ledger all the same |
| **The gateway keeps one block number for each sensor, and orders what follows it** | |

The first guess was to detect a lost note by the hole before the next. That finds it a day later, and the oldest median is then two days old. So the gateway knows each sensor's turn, and
counts the turns that it has missed too. With the orders switched off, 127 of 249 medians did not come after an outage of 2.5 days.

The gateway's ledger and the unsaved batches are in one checkpoint. So a crash of the host never leaves the ledger ahead of what is kept.

A note has six blocks in 19.9 bytes on the built-in bridge. Dividing each series by its common factor saved 1.2 of 21.1 bytes, as its thermometers count tenths.
The block's whole number takes 19 bits. A short one would have saved a byte, and could have put a median in the wrong month after a gap between downloads.

## Revisions

A sensor hears of a new gauge ten rounds late, or days late if it is cut off, and its first letter does not tell it what has changed. So it only notes its versions, and the host decides. The host knows in which block each revision came into force.
At first every block was a gap until the letter came, and a revision during an outage of three days cost 57 medians in one trial. But raw values do not depend on a baseline, so only a new resolution need cost more than one block.
Deciding at the station would have needed the log's rounds, which may lag behind the batch.

A revision that retires a sensor, or reinstalls the mesh, at first lost up to a day of medians with its flash. The installer now reads them out first.

## Wired gateways, feeds and backtests

All three keep a block's readings in SQLite, in one class. A feed's own records would not do, as it forgets them after 256 MB and by round, while a backlog is still filling their block.
A median's rank goes by [its number of readings](counted-medians.md), so a late record needs no special message. Each further batch for one block waits four times as long, as a logger that is always late would otherwise make one in every round.

## What it costs

`benchmarks.median_cost` plays the built-in bridge of 6,000 sensors twice on one seed. The runs part once the first note rides, so small differences are partly luck. The mesh was that of the commit
"Name a test for its subject", except for the backlog, which came a little later and has no pair of its own.

| rounds | medians | worst-off sensor, µC a round | the worst 20 | all | air bytes a round | verdict, mean and latest, s | readings unreached |
|---|---|---|---|---|---|---|---|
| A whole day, seed 2 | off | 638.8 | 536.6 | 409.10 | 230,349 | 8.30, 18.29 | 0 |
| | on | 642.2 | 536.0 | 409.22 | 231,064 | 8.31, 17.17 | 1 |
| 200 on the first schedule, seed 1 | off | 1,668.5 | 1,402.5 | 409.46 | 220,920 | 8.59, 19.62 | 0 |
| | on, three notes a round, before the common factor | 1,699.5 | 1,448.1 | 409.68 | 222,234 | 8.60, 19.62 | 0 |
| | catching up on three days | 2,385.4 | 1,736.7 | 431.56 | 237,008 | 8.66, 22.77 | 0 |

Over a day the worst-off sensor loses 0.5% of its life, and all 6,000 sensors delivered. That is one pair, as each run takes over half an hour. The estimate had been 16 µC for a relay that carries half of the mesh.
Without rotation it is about twice that, but nobody is such a relay for long. Catching up reached 2,181 sensors in 200 rounds, so it takes about five hours, in which the trunk spends a quarter more.

The commit that added medians was timed against its parent, three times each in turn, on an idle machine with 6,000 generated sensors.

| `oddspan run` | before, s | after, s |
|---|---|---|
| 40 rounds on one host | 46.2, 43.8, 43.9 | 46.6, 46.7, 48.1 |
| 1,500 rounds with `--no-radio` | 8.4, 8.4, 8.1 | 9.6, 10.4, 10.6 |

A feed of 6,000 sensors took a backlog of 1,500 rounds in 37.3, 38.7 and 42.4 s before, and in 36.7, 36.5 and 36.2 s after. Its peak memory rose from 155 MB to between 227 and 249.

## Faults

`benchmarks.median_faults` plays four to seven days of 8 to 20 sensors, with reboots, dead links, storms, revisions, and gateways that are off for up to three days.
On seeds 0 to 7 and 100 to 115, all 10,142 medians were right. Every one that had two days came by radio in that time, and none took over 24 hours from its block or from the last fault.
Those runs came before the last change to revisions. They are too few to show 99.99% by themselves, and bound the share of late ones at about 3 in 10,000. Seed 5 found that a sensor which died in its very first block had no gap for that time.

Seeds 3000 to 3019 added 8,583 medians on a later mesh, none wrong and none late. With the 11,950 that had been checked before, that bounds the late ones at 1.5 in 10,000, with 95% confidence. The promise needs 30,000.
In seed 3002 a sensor that was off through a change of resolution had one more `revised` gap than the trial expects, as it [was slow to find the clock](bugs/long-absent-sensor-met-no-train.md).

Seeds 48000 to 48052 added 22,365 medians on d575c760. None was wrong or late, and none took over 24 hours. That makes 42,898 on three firmwares, which bounds the late ones at 0.7 in 10,000,
if they are taken as independent. They are not quite, as one fault can delay all medians of a small mesh.

Two faults came from elsewhere. A host in lockstep names no revision, so the station refused the medians of any run with one. And the simulation of real gateways wrote real files into the working directory.

## What stayed

The recorder's hourly medians were to go, with fetched histories served from the archive. They stayed, at 338 bytes of flash and no radio. The documented history has a median for each hour up to the alarm.
The archive has one for four hours, and lacks up to the last day, which is just the part that tells a leap from a creep.
