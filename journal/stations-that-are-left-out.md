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
a cut, so b could go on serving as if it had all. The wait stays.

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

It has no `promote`, no accepted loss, and none of the disks' numbers and claims. `benchmarks.replica_faults --runbook` plays those, with the real tools on real stores.
At first that found neither loss when its fix was taken back. A running copy told the returning station of the waiver, and its beats were too prompt to lose the race for a new log.
Half of the seeds now have no copy, and the copy is slow. It then found the first loss in 1 of 40 seeds, and the second in 6 of 64.

That simulation damages no files, has no feed, and does not check stale answers.
