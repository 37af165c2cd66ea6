# Revisions that a restore has lost

## The problem

A restore takes the log back, and with it the site's revisions. The gauges stay as they are. A feed that goes on under the backup's revisions
therefore gives a replaced gauge its predecessor's zero, and misses a limit that was added since.

Up to 0.4.1 the feed kept each revision's *terms* (channel, baseline and range), and let single readings wait until an operator had saved terms that
seemed to mend them. That took 224 lines in `lost.py`, and hooks in five other modules. It had to guess what a new revision was meant for: old readings
or live ones, a lost zero or a new one. Each fix added a case, and we knew that it was not converging: five known issues and seed 13 of the trials were
open, three of them with no traced cause. The trials' checker had five allowances for restores, and so could not see some wrong zeros at all.

## The options

| option | result |
|---|---|
| Keep waiting reading by reading | Seeds 13, 4800442, 4801160 and 4800730 fail, even with the allowances |
| Delete `lost.py`, and go on under the backup's revisions | 23 of 100 seeds failed in a prototype |
| The feed hands the lost revisions back by itself | Not built. A gateway's key could then write revisions, and a restore that is meant to undo a revision could not |
| **The feed stands still, and one command saves them all again or gives them all up** | Those four seeds pass, and the checker has no allowance left. Of 450 fresh seeds one failed, in reading a rotated file |

The last has a price: between the restore and the command, the feed judges nothing, so no damage pages. The standstill itself pages, with the command in
its text. A restore is always an operator's work, so one is at hand. Where no revision is lost, nothing changes.

## How it works, and why

- **The copy is in `feed.sqlite`.** The link's file `revisions` is written in the background and follows the leader, so a restored leader erased it. The
  spool's copy changes in the transaction that gives a revision its rounds, and only forwards.
- **The command runs on the feed's machine, and saves through the HTTP interface.** So the roles that may revise a site are the same, and the wire is unchanged.
- **A revision keeps its time.** A new spool can then date a backlog from the log alone.
- **A revision may have been saved since the restore,** above all by `oddspan up`, which saves an edited folder as it starts. The lost ones then get
  later numbers. They are found again by their files, and one that was saved after a later-numbered one gets no round. Whether the newer revision is
  to stay in force cannot be told from its files, as its author may or may not have known of the lost ones. So the command asks, unless they are the same.
- **The command first notes in the spool the digest that the log will end with.** The feed goes on only at that digest, so it judges nothing between two
  of the command's saves, and a command that is cut short can be repeated.

## What went wrong on the way

Five of the first 120 seeds failed. The cause was in the trials' stand-in for the stations, which saved verdicts from before the restore. Real stations
withdraw those. The old feed had hidden that by emptying its outbox at once.

## What two truths leave

- **0.4.0 saved no times.** If its feed has not run under a later release, only the last lost revision can be dated, by its file. An earlier one may have
  been saved in any round before that, so its rounds go by the revision before it.
- **0.4.1 kept no copy.** If readings wait in its spool, their sensors are held from then on, until an operator has saved the right baselines and releases them.
- **A slow logger's new zero.** A record dated 08:00 that comes at 08:05 is either late or from a slow clock. If a zero was saved at 08:02, the first needs the
  old one and the second the new. The feed goes by the record's time.
