# What a station that is left out may hold

## The problem

[Leaving a station out](membership.md) rests on one claim: every later save is on both disks of the pair, so each is a full witness for the other. `go-on-without` breaks it.
If one of the pair dies, an operator can let the other go on with the third, and the dead one's disk never learns of that.
[One lost disk then lost saved rounds](bugs/one-lost-disk-after-go-on-without.md).

Take b, which holds "a and b vote", and meets an empty a while c is silent. In one world c has been dead for a week. In the other, c has saved a day's rounds with a.
b's disk and every message to it are the same in both, so no rule can go on in the first world and wait in the second.

## The options

| option | verdict |
|---|---|
| Every start waits for every member | Safe even against an old copy of a disk, but it undoes leaving out, as no survivor could restart |
| b goes on if it has not restarted, since the operator vouched that the gone station was not running | A station that is paused or cut off looks dead to the operator too. A mistake there would lose rounds in silence. Not built |
| `go-on-without` never recalls a station | After one death and one return, the only way on would be to accept a loss |
| **A known loss makes every member a witness** | Chosen. It is one line of the replica, and restarts cost what they did |

## What it costs

- If the third station is away and one of the pair then loses its disk, the two used to go on by themselves. They now wait for the third, or for `replace-station --accept-loss`.
  That ends every user's token, although most often nothing was lost.
- A new station's empty disk counted as a second loss at first. [The log now says that it is new](bugs/new-station-counted-as-a-second-loss.md).
- `go-on-without` refuses to recall a station that has lost its data.
- A station whose file is broken, but still works, keeps it until the third is up too.
- `promote` seats two stations, and the pair adds the third, since two empty members would wait for each other.

An old copy of a disk that does not say so can still lose rounds while the station that was called gone is away. Only the first option would prevent that, so the runbook forbids it.

## Why a cut and then a death still wait for an operator

If c is cut off for a minute and b then dies, a and c wait for `go-on-without`. A survivor that has not restarted holds every save, so it seemed that it could give that word itself.
But the word opens the one window in which an old copy of a single disk loses rounds, and today only an operator who has been told so opens it. a also cannot tell b's death from
a cut, so b could go on serving as if it had all.

The explorer has tried that rule, as `unbidden`. It loses a saved round in eight steps, with one lost disk. Station a gives the word, saves a round with c, and is put back to an old copy.
b returns, and those two go on without the round, as neither knows that c ever voted. The wait stays.

So does the wait after a restart amid the exchange of a dead station. There the restarted station may have saved a round with the dead one, and forgotten it, and the explorer finds that in nine steps.
A station that is still alive now runs on until it has been removed, so a planned exchange has no such window.

## What the checks cover

The explorer now runs the real choice of a log beside a copy, tries empty disks and backups after a waiver, and holds the tool's "nothing is lost" against the truth.
It found no violation in these states. One station leads at the beginning.

| faults | states |
|---|---|
| A pair, a waiver, a change, an empty disk | 417,544 |
| The same with a backup from any moment | 349,336 |
| A pair, two waivers, a change, an empty disk, and no round | 995,235 |
| Two stations and a copy, a campaign, and both disks emptied at once | 207,992 |
| Three stations, and all three disks emptied at once | 225,263 |

A second explorer adds `promote`, `replace-station --accept-loss`, and the disks' numbers and claims. It calls the real commands on folders in memory, and a station's own code for each beat and chunk.
It found no violation in these states. It does find a promotion that shuts out no disk, a station that believes a replaced disk or a copy that is ahead of a loss, and a command that keeps a loss to itself.

| faults | states |
|---|---|
| Two stations, a backup from any moment is promoted, and a former disk returns | 3,403 |
| The same beside a copy that runs on, and no disk returns | 56,649 |
| Three stations, and their copy is promoted with two empty ones | 9,211 |
| Two stations lose their disks, to a backup or an empty folder, and a loss is accepted | 115,107 |
| Two of three lose their disks, and a loss is accepted | 213,436 |
| One of a pair loses its disk, and is replaced with or without the station that is left out | 29,220 |

The claims multiply the states, so three stations get only one round. One of its first runs did find a fork: the promoted station was exchanged for its own former disk before any other had heard of the promotion.
No rule can tell that disk from the right one, and the runbook says that it must stay off. The explorer now lets a disk return only once another station knows.

`benchmarks.replica_faults --runbook` plays longer histories, with the real tools on real stores.
At first that found neither loss when its fix was taken back. A running copy told the returning station of the waiver, and its beats were too prompt to lose the race for a new log.
Half of the seeds now have no copy, and the copy is slow. It then found the first loss in 1 of 40 seeds, and the second in 6 of 64.

On the log's code of 7e24f4bd it ran 4,626 fresh seeds, and found nothing. Five earlier versions ran 5,384 more. None of those changed a round, and four ended without recovering, for
[two](bugs/new-station-counted-as-a-second-loss.md) [causes](bugs/old-copy-stopped-a-new-log.md) that are now fixed.

That simulation damages no files, has no feed, and does not check stale answers.
