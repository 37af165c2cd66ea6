# The promise check with real gateways

Names, queues, late verdicts and bookmarks had been checked mostly in simulation, and by their authors. A model that wrote none of them then
checked them on real processes. It found no lost verdict. It found three bugs, which are fixed, and one that is open.

## What is promised

| promise | where | judged by |
|---|---|---|
| A verdict is exact for its readings, and only Answers of one name are judged together | interface, gateway port | `takings.py`: true |
| A verdict that reached a disk is saved once, as a round or as late; also through an upgrade | guarantees | kept |
| A round follows the one before, and a change of clock adds none | replication | took place |
| A round bears its true time, though one clock is wrong | replication | time |
| Every station serves the same rounds, late verdicts and events, without gaps, and answers 503 until it has caught up | guarantees | one log |
| A run of late verdicts alarms, and every paged id reaches the log | alarms, events | alarms, webhook |
| The cluster resumes by itself, and waits only a bounded time for an absent station | replication | the driver |
| A download skips and repeats no record unasked, and an offered answer works | downloads | scripts that were not kept |

## The design

The earlier check goes by round numbers, as its readings lie in a file. A real gateway can take one tick twice, on two clocks. So each taking here
is drawn from a random *mark*, which two sensors also read as it is. A verdict then shows which takings it judged, and the earlier
`Truth` works it out again from those. One gauge after another cracks for 5 s, so some damage shows only in late verdicts.
The recorder, the wires and the driver's verbs are those of the earlier check. The wires could hold only one cut at a time, and now hold many.

## The runs

All were on one 32-core machine, at a load average of 30 to 95. They had one to three gateways, two or three stations, and rounds of 1 to 3 s.
Five began on 0.3.0 with ten pending rounds, and three with a restore that lost a revision. Snapshots of folders count among the faults.

| code | runs | faults | rounds | exact verdicts seen pending | late | cracks only in late verdicts | breaches |
|---|---|---|---|---|---|---|---|
| as first checked | 19 | 1,115 | 3,994 | 2,185 | 373 | 77 | Wrong times in two runs |
| with the fixes | 10 | 581 | 2,545 | 1,603 | 249 | 52 | None |

The second row repeats the seeds of both failed runs, 23 and 32. A fix of the driver had changed the faults that seed 32 draws, so a further run paused two or three stations together 20 times.

With all stations back, complete rounds were served again within 9 s. With one station still away after a storm, that took up to 59 s, while
the webhook was paged. In eight plain losses of the leader, the longest gap between served rounds was 2.4 s. It was 4.9 s in four in which the gateways restarted too.

## What failed in the product

**Two stations that were paused together misdated rounds** by up to 11 s, and time then went back. Each read the gateway's reports only when it woke, and took that for their arrival.
So they agreed with each other, and outvoted the gateway's right clock. A station already knew that such a report might have waited, but still told the others its time.
It now keeps that to itself. Dropping the late time altogether was rejected, as a gateway whose clock is a year off would then have no rival.

**After a restore, every lost record was saved as `refused`,** though the file held it and `up` said that it played the file from its first record. The host's
checkpoint said that those slots were past. A checkpoint now records the log's last accepted loss, and its slot and flash count only under that one.
A host that runs during the restore has really passed those rounds, so the manual says to keep hosts stopped. The test first started the host together with the second station, and
passed in only one of two runs. It now waits until the stations save, as the manual does.

**A late verdict under a lost revision** blamed "this station" for lacking it. It now says that a restore lost the revision.

**Open: the first new record of a download is `refused`** unless a gap comes before it, because all sensors reboot in its round. 0.3.0 does the same. Three cures were weighed, and none was built:

| cure | why not |
|---|---|
| A spare round | It would share its time with the last record |
| Start the sensors with the clock, as in round 0 | The firmware takes a start with the clock for slot 0 |
| Boot one round early, unreported | The mesh's exactness rests on no radio living a slot twice with its flash |

Otherwise the downloads were right. There were 34 histories with `up`: appended, overlapping, next, older, re-zoned, undated and edited files, also after 0.3.0, after a restore, and with
pending rounds. Each question offered the right answer. One history with processes started by hand pasted five values of `first_round`, and each worked.

## What failed in the check

- Twice the cluster did not resume, with seeds 11 and 24. The first guesses were a hang in libfaketime, or its leftover semaphores. Neither showed, in 185 starts and a direct trial.
  The driver then learned to report exit codes, and the second failure showed SIGHUP in exactly the paused processes, as the shell that had started the driver ended. The first fits that, but left no code.
  Each process now has a session of its own. Both seeds have passed since.
- Five runs ended in two slips of the driver, and were repeated with their seeds.
- The rule "served once" first counted refusals. A verdict under a lost revision is served as a late refusal beside a `refused` round, as the manual says. Refusals are now left out of that count.

## Not checked

Several machines, full disks and real power loss with real gateways, rounds of 30 s, a leader's waits of over a minute, and two wrong clocks.
Times are not judged where a wrong clock meets another fault. In twelve runs, three such rounds were off by over 3 s, and none by over 5 s.
