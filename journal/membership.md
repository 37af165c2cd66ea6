# Membership in a log that does not trust its disks

## The problem

A station that starts must hear from every other, as its disk may be an old copy ([the replica's protocol](replica-protocol.md)). A dead machine takes days to replace,
and in those days any restart of a survivor stopped the saving. After a power cut that one station did not survive, two sound stations answered 503 even for last week's rounds.
The names of the stations were part of the log's identity, so two could not grow to three, and there was no copy at another site.

## The options

| option | verdict |
|---|---|
| Trust the disk after a start, as Raft does | The explorer loses a saved round in eight events (`VotesBeforeCatchingUp`) |
| Trust it if the station stopped cleanly | A snapshot of a stopped station says so too, and a power cut does not |
| Wait for the third, but only for a while | The same loss, later: the third may be the only one that holds the round |
| A witness that holds no data | It would have to know of every save, so it is a third station. Not built |
| **Save in the log that the third has no vote** | Chosen. Every later save is on both disks, so each is a full witness for the other |

An old disk needs no special case. It asks the voters that *it* knows of, learns the later notes from them, and then asks the voters that those name.

One mechanism then does the rest. A membership is three seats and the name of one station that is left out. To add a station is to seat it as left out, to remove one is
to leave it out and empty its seat, and a copy is a station that is never seated.

## What the explorer changed

The rules were written on paper first. The explorer broke two of them in its first minute, and showed that a third was not needed.

1. **A leader led on through a membership that it had only learnt.** b is elected with c's promise, and then learns that it was left out. c is rolled back, and recovers from a alone,
   so it forgets its promise, and lets b overwrite a saved round. It takes 15 events. The first idea was to accept proposals only from voters, but b may also learn that it was taken in again.
   So a station that learns of any membership resigns. The leader that saves one itself goes on, and no round is disturbed.
2. **A station that an operator had called gone still voted.** It was meant only to be spared its answer. If it ran after all, it could save a round with the station that stood in for it, which the third then lacked.
3. **"Change one voter at a time", from Raft, is not needed.** A planted bug that exchanges two at once was not found in 362,487 states. A note is saved by the two that stay, and whoever else meets it resigns,
   so there is no moment with two disjoint pairs. The rule was deleted, and the explorer now tries such exchanges too.

The explorer checks only safety. The seeded simulation found a deadlock in 2 of its first 150 seeds: a note that let the left-out station stand in was proposed, and then a restart ended the operator's word.
Only one station voted both before and after that note, so nobody could save it, and nobody could drop it either. Such a note now carries the word with it.

Raft's own rule, that any majority of the old voters saves the note, is wrong here: the dropped station may be one of the two, and the new pair then has the log on one disk.

| planted bug | events to the violation |
|---|---|
| A station that is left out counts in a pair | 3 |
| Any two of the old voters save a membership | 3 |
| A leader leads on through a membership that it learns | 15 |
| A start asks only the saved voters, not the proposed ones | 11 |
| A start asks only the proposed voters | 11 |
| An operator's word outlasts the next membership | 10 |
| An operator's word covers an empty disk | 7 |
| The station that is gone still votes | 7 |

## Smaller choices

| question | chosen | lost |
|---|---|---|
| How an operator lets two go on | The running stations skip one answer, for this start only, and then save an ordinary note | Writing the note into a stopped store. Two stores would need the same edit, and it would fork the log if the third were only cut off |
| Where addresses are | In the cluster file, which running processes read again | In the log. Gateways have no log, so it needed a new message and a store at each, and they need the file for their next start anyway |
| What starts a change | The files of two voters agree | A command for each change. It would still need the edit, and the two could disagree |
| Whose terms are whose | A seat's terms are 6 apart | 3 apart, which collides with a two-station cluster of the last release, as that counts in twos |
| How a peer with other stations in its file is admitted | TLS's ALPN tells the releases apart, and only the older is held to the names | A second greeting after a refusal, which logs a false complaint in every upgrade |
| Who is left out | A station that no other hears | One that the leader does not hear. It could still replace the leader, and leaving it out would make that death fatal |

A leader waits up to ten minutes for an absent station that may hold better verdicts. That would have undone the gain, as a restart of both survivors always misses rounds.
Dropping the wait for any station that is left out is wrong too: one that is cut off *with the gateways* is left out after a minute, and holds the only verdicts. So the wait is dropped once the pair has saved
a round after the note, or an operator has said that the station is gone. Dropping it altogether was a mistake as well: the third may return while the pair is down, and judge alone. The pair then
formed a moment before its link to the third, and refused those rounds. So 1.5 s of the wait remain.

## A copy behind a slow link

`python -m benchmarks.membership /tmp --trials 0` puts a copy behind 80 ms and 256 kbit/s, with a round a second. One run each, at a load average of 40 to 50.
The guess was that a copy needs nothing of its own, as it only catches up for ever.

| change | bytes to catch up with a log of 90 KB | worst lag after 100 actions in 8 s | idle |
|---|---|---|---|
| None | 451 KB, in 15 s | 11.1 s | 81 kbit/s |
| Chunks of half a second, longer waits between repeats, two beats a second, no waiting notes | 177 KB, in 8 s | 10.4 s | 34 kbit/s |
| Also at most five beats a second | 175 KB, in 9 s | 0.4 s | 34 kbit/s |

A station asks again after a second, and passes to the next peer. On a slow link each repeat put another whole chunk in the queue, and the beats behind it made the peers look dead.
The lag came from beats alone: every action made several, from three stations.

A copy that was off while the stations accepted a loss held more rounds than they, and went on serving them, because only a backup was checked against the accepted losses. A copy is now checked too.

## What it costs

If one station is cut off for over a minute, and one of the pair dies before it is back, the two that are left now wait for an operator. Before, they went on. Had the first one restarted rather than been cut off, they waited before too.
The minute is a guess between that case and a second restart within it. It was not tuned.

The log's package grew by about 500 lines, where the aim was next to none. The replacement of a lost disk stays as it was, although `promote` now does its hardest case in one step.

## What the checks covered

`python -m benchmarks.replica_explore` found no violation in these states. In each, one station leads at the beginning, and there is one round. An old disk may be from any moment,
so from before or after each change. "A pair" means that one station is left out at the beginning.

| further campaigns | changes | faults | states |
|---|---|---|---|
| 1 | 2 | an old disk | 1,661,134 |
| 1 | 2 | an empty disk | 1,076,816 |
| 1 | 2 | a pair, an old disk | 1,257,997 |
| 1 | 2 | a pair, an empty disk | 1,083,080 |
| 0 | 2 | an old disk, a held message | 1,813,386 |
| 2 | 2 | lost messages only | 159,568 |
| 1 | 2 | a fourth station, with 37 memberships reached | 3,217,813 |
| 0 | 1 | a fourth station, an old disk | 775,512 |
| 1 | 2 | a pair, an operator's word | 879,854 |
| 0 | 1 | an operator's word, an empty disk | 333,717 |
| 0 | 1 | an operator's word, an old disk | 270,860 |
| 1 | 1 | a pair, an operator's word, an old disk | 7,300,284 |
| 2 | 1 | a pair, an operator's word | 1,634,578 |

Four stations with two changes and an old disk were given up after ten CPU-minutes and 2.8 GB, with no violation so far. The explorer does not model the claims of two machines under one name,
a membership that is taken from a peer because its note was damaged, or `promote`, which is beyond the fault bound.

The simulation (`benchmarks.replica_faults --changes`) then played seeds 2000 to 2199, with 21,293 rounds, 1,145 changes of membership and 291 orders of an operator. No round was lost, and the slowest recovery took 1.9 s.
One seed failed: a station whose part of the log named none of the present stations was refused at its start, as being of another cluster. That was mended, and only that seed was played again.

On real processes, `harness.promises.storms one_dead power_cut storm storm one_dead --leave-out 5 --seed 1` threw 55 faults, and broke no promise. A rolling upgrade from 0.4.1 was played with that release itself,
on two stations and on three. Its station was not left out after 70 s. One that went back to 0.4.1 after it had been left out was refused.
