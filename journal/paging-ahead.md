# No page waits for the log

## The problem

Pages went ahead of the log for three reasons: no pair, an index that lagged, and a receiver that refused. Four other waits had no end:

| wait | what was seen |
|---|---|
| A pair whose syncs take seconds | Pages came [up to 108 s late](bugs/slow-pair-holds-pages.md) |
| A flood | A later alarm came [after 115 s](bugs/flood-of-60000-alarms.md), behind 60,000 |
| A lone station whose disk hangs | [No page](bugs/lone-hung-station-pages-no-damage.md) |
| A lone station on an empty folder | [No page](bugs/replaced-station-alone-paged-nothing.md) |

## The rule

An alarm that has waited for 15 s goes ahead, whatever it waits for.

**A slow pair.** Each station times the verdicts that it knows of until their events are saved. If that takes over 15 s, the leader pages what its forecast raises, as a lone station does.
A simpler trigger, that something had been unsaved for 15 s without a break, was not built: it holds while any backlog drains, and would page every alarm in it twice.
While a station is slow, its list of alarms comes at once and is marked stale, where it used to be 503.

**A flood.** Once the parts of one round have been under way for 15 s, the rises behind them go ahead, as they do behind a refused delivery. The flood itself is sent once.

**A hung disk.** Verdicts waited in the replica's inbox, where no page could see them. An earlier trial moved the write to a second thread, which changed every write of the log, and did not help if reads failed too.
Now the replica is left as it is. The desk copies the queue, adds what lies in the inbox, and the forecast reads that copy. The replica queues the same verdicts when its disk answers.
A desk whose replica cannot give it the duty takes the lowest one by itself, but only once it has heard no other station for 15 s.

**An empty folder.** The desk takes the log's id from the first gateway that has one, and borrows that gateway's revisions. At first its site folder stood in for revision 0,
but operators revise that very folder, and a trial then paged nothing for 55 s. Borrowing revision 0 too brought the first page after 18 s.
These verdicts never enter the queue, as nothing has checked that log. When the station gets a log, all its parts start afresh, and the log hears of the pages as of any others.
A feed gets no receipt, so it sends the verdicts again. A mesh's rounds of that time are `refused`, as they would have been.

## Measured

Three real stations, a feed with rounds of 1 s, and a webhook. A member failed just after the fault, and another after the first page. Each row is one run on a busy machine.

| the only station left | first page | second page | rounds lost |
|---|---|---|---|
| A follower whose syncs hang | 30 s | 4 s | 0 |
| A leader whose syncs hang | 29 s | 4 s | 0 |
| The same, restarted meanwhile | 34 s | 4 s | 0 |
| Its reads fail | 16 s | 3 s | 0 |
| The same, restarted meanwhile | 33 s | 3 s | 0 |
| An empty folder | 18 s | 3 s | 0 |

A hang takes 15 s to count as one, and the station then waits 15 s for a pair.

With one station dead, another's syncs at 4 s, rounds of 2 s and a failure every 6 s, the eight pages took 19, 13, 7, 9, 46, 40, 34 and 52 s in 0.4.1.
They now took 19, 13, 7, 9, 14, 8, 6 and 6 s. The first four are alike because the pair broke for a while as the disk turned slow.

`test_each_failure_pages_while_its_fault_lasts_and_is_saved_once` draws such faults in turn, with the webhook and with a real Alertmanager.

## One id for `not_saving`

Each outage had its own number, which took notes in the log, files in the folder, and a guess at whether the folder was old. A restore or a snapshot still left a call open.
Now a station has one id, and ends it after every restart. The price is a `saving_again` that ends nothing. A station's first start sends none, so a new cluster is quiet.

## Limits that stay, because two truths give the same input

- **A pause just before a post.** A station that was paused after its last look at the log and one that was not send the same request, and Alertmanager has no conditional post.
  It must fire in the second case, so [it fires in both](bugs/paused-station-fires-acknowledged-alarms.md), and resolves the alerts when it has caught up.
- **A station that suddenly turns slow.** Up to its last call it is just like one that stays fast, as only the save after it shows the change. To give every round more slack [cost coverage](bugs/last-call-leaves-little-slack.md).
- **A revocation behind a cut.** A cut-off station sees the same silence whether or not a token was revoked. To refuse every token would take the alarms from operators in each outage, so it serves them, marked stale.
- **A stuck gauge after a restore.** Until its next report, a mended gauge gives the same rounds as one that is stuck. The alarm now waits for that report, and stays listed meanwhile.
  Reports of an old condition are rare, but that one was acknowledged before the backup. A gauge that stuck again in the lost time has young news, which is repeated soon.
