# Backups by the shortest ways: built, and not kept

[The patch](patches/backups-by-shortest-ways.patch) applies to bb759eca. It cut the stuck readings several times over, but [better estimates of the links](#whole-runs) cut the same ones for nothing. Only two fixes of dropped values are in the product.

*Whole runs* are short runs of `oddspan run` on seed 5101, one each, with every verdict checked. *Quick runs* come from a script outside the project. They play 2,042 sensors of one arm for about 40 rounds,
on free schedules, and check no verdict. `hubs` is `traffic` in lasting rain, where two relays are cut off and four seats fail in every round. `rough` ends in rain.
Lost readings have a heavy tail, so quick runs are compared by the *loads left*: the sensors that hold an uncounted value when the backups end.

## The problem
[Idle listening](idle-listening.md) put the fallback to sleep, and `traffic` lost readings again. Rounds 120 to 659 at 2c98d2ff lost 596:

| cause | readings |
|---|---|
| A value left the backups, and stuck in the fallback | 377 |
| A sensor dropped values, mostly as copies. 52 were in one round, in which an aggregator held only its own | 160 |
| A sensor had rebooted, and lacked the time | 59 |

`storms-2` lost 72,000 at that commit, hardly any of them so: 20,000 to one dead link of a deputy's trunk, 19,000 in spells of 50% loss, 17,000 behind a dead zone, 13,000 in the takeover and 3,000 in one call.

The stuck values that I traced mostly had one story. It stepped aside, and then followed its helper's *tree*, which goes round the worn and is up to ten hops deep. Below a dead hub that tree leads back to the hub.
The load wandered until the backups ended, after 2.1 s. In the fallback it had ten hops to go and two sweeps, and six in ten of its failed tries met a sleeping receiver.
So I changed the backups, and left the fallback asleep:

- Helpers are chosen by their distance from an aggregator over any links.
- The backups have eleven sweeps where the round has time for them.
- An aggregator that lacks a member also listens on *beats*, three times in each sweep.

## What each change gains

| loads left in a round | `hubs` | `rough` |
|---|---|---|
| Before | 8.9 | 23.2 |
| Eleven sweeps in place of five, on the trees | 4.4 | 13.2 |
| Shortest ways and beats, in five sweeps | 6.3 | 12.8 |
| Shortest ways and eleven sweeps, without beats | 2.8 | 8.3 |
| All three, and four helpers, in nine sweeps | 1.8 | 7.0 |
| All three | 0.9 | 4.0 |
| And a faded way rests | 0.9 | 3.2 |
| And three helpers, which go by their order alone | 0.8 | 4.5 |
| And fewer sweeps are open | 2.0 | |

The last two rows pay for the batteries. A first whole run had cost the 20 worst 80 µC on `traffic`, and 170 to 390 under fades.

| where that went | the patch's rule |
|---|---|
| A fourth helper, and each way's extra hops, made every route 40 bits longer | Three helpers, and a way's place in the list stands for its length |
| Any sensor listened in seven sweeps, and in eleven for three rounds after any load | Six, and more only after a load that was no copy |
| Under fades an aggregator has three cells, and lacks someone in most rounds. Its idle listening rose from 212 to 475 µC | No beats there, where they only took the loads left from 3.8 to 3.2. It pays 297 |
| A thrifty hub opened all eleven sweeps when it lacked a value | It opens six, and pays 68 µC under fades, against 61 before |

The patch's schedules for fading links open six sweeps of the fallback in place of eight, and those for calm but uneven links have three in place of six. That gives back most of the time that the backups take.

## Storms
At a loss of 50%, a quarter of the sensors hold a load, and most loads are copies. Each try whose acknowledgement is lost makes another copy at another helper, so the backups collapse: 8 tries in 100 succeeded.
The patch's rules gave these. Cells are the readings lost in a round and the bytes as a share of raw, over six rounds of which four are stormy.

| | lost | of raw |
|---|---|---|
| The patch, before any rule for storms | 343 | 210% |
| Every sender backs off after its third failure | 234 to 306 | 140 to 166% |
| A sensor in a storm prefers its parent, and listens on beats | 278 | 192% |
| It keeps to its parent until the last third of the sweeps | 223 to 268 | 153 to 159% |
| **It keeps to its parent** | 170 to 200 | 120 to 135% |

Backing off for everyone doubled the loads left outside storms, so only a sensor in a storm does. It takes a storm from its parent's word or its own family's losses.
Its own losses would also fit a link that works one way, and there the parent is the one way that fails.

## Whole runs
Cells are the readings lost in a round after the warm-up, the share of raw, and the 20 worst's µC. A lost verdict or branch is left out of the first figure, and marked with a star. No verdict was wrong.

| | `traffic` | `rough` | `steel-fades` |
|---|---|---|---|
| Bounded prices, in two close forms | 1.42, 14.3%, 1,157 | 2.85, 22.2%, 2,524 | 19.4%, 2,052 |
| And the first form of the patch | 0.15*, 14.4%, 1,237 | 1.43, 21.6%, 2,699 | 19.1%, 2,439 |
| Bounded prices, and a census whose probes do not collide | 0.54, 13.5%, 1,088 | 0.84*, 18.0%, 2,240 | 0.24, 17.2%, 2,155 |
| And the patch, with the fallback 1.1 s earlier | 0.75, 13.6%, 1,098 | 0.80, 18.2%, 2,386 | 0.39*, 17.1%, 2,264 |
| And the patch | 1.57, 13.8%, 1,140 | 1.01, 20.0%, 2,508 | |

Both rows of the patch lack its last two lines, on foreign ways. `storms` went from 0.979 to 0.980, and `storms-2` from 0.988 to 0.982 and 0.984, by rounds without a verdict in the storms.

**On the better census the patch saves no readings, and costs the 100 worst 40 to 190 µC.** Most loads had come from seats on links that the gateway took for better than they were.
The losses that remain on `traffic` come in a few rounds, such as 675 to 680, and the patch makes those worse. I take them for dead aggregators, but did not trace them.
It also puts the standing pass off by 2.1 s. With half of the links dead, 11 of 24 first rounds then lacked over one sensor in a hundred, against 8.

It is worth another look where many relays fail at once. An early form passed three cases of a wrong survey and the test of the gateway's dead links, which are known issues.

## Values that were dropped
These two fixes are kept.
- A sensor dropped any value that it had sent in its first sweep, unless its own came with it. A full cell splits a load, so a part could come back without that. In the traces, about 100 readings went so in eight rounds.
  It now drops such values only when a child brings them. Dropping only what that very child had given it would be exact more often, but cost the hubs 20 µC under fades.
- A load whose acknowledgement was lost kept its number for the next try. If it had meanwhile come round to its sender, the receiver took that try for a repeat, and both let go of it. A load that comes round is now numbered anew.

## Wrong guesses, and what was not built
- **That six open sweeps of the fallback would do.** On `hubs` they lost 13.7 readings a round, against 8.9 with two.
- **That a bit from the gateway should wake the fallback.** It takes a round for each level of a cluster, and would cost everyone 90 µC while it is set. Most of the losses of `traffic` were single rounds outside the rain. It was not built.
- **That longer backups save a dead aggregator's cluster.** A quick run said so, but its schedules had all sweeps of the fallback open by mistake. With two, 21 deaths cost 38 to 55 readings each in three runs, against 35 before in one.
  Few of a cluster's sensors have a helper in another, and every shortest way leads to the dead one.
- **That a load should flee to the next cluster** once two sensors have failed at their aggregator. [That patch](patches/backups-flee-a-dead-aggregator.patch), on top of the first, left 51 to 54 values a round against 59, and lost 33 to 45 readings a death.
  The way out is mostly one long link to the next aggregator, which is thrifty. Trying that only in its open sweeps gave 33, and a fourth sweep for it gave 23.
- **One way of recovery in place of two.** The fallback also carries reports, parcels, guests and sensors that lack their routes. None of those can use a schedule's cells.
